#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim {

// A host that is cut from A and B leaves a record on C alone. C dies, and another host restarts, so
// that it cannot tell whether A or B has lost that record.
struct UnsavedRecord : testing::Test {
  void leave_it_and_lose_c(Duration later) {
    stage.wait(1min);
    stage.hide(kHolder, {kA, kB});
    stage.wait(1s);
    stage.ask(kHolder, "other", 5s);
    stage.wait(later);
    // Its audit posts the record, if C is still there.
    if (later > 1min) restart(kWitness);
    stage.kill_disk(kC);
    stage.wait(1min);
    restart(kRival);
  }
  void restart(HostNumber host) {
    stage.kill_daemon(host, 500ms);
    stage.wait(2min);
  }

  Stage stage;
};

}  // namespace tenure::sim
