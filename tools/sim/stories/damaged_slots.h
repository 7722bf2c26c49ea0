#pragma once

#include "sim/stories/lost_stage.h"

namespace tenure::sim {

// A host has died with two guests. The slot for the first one's receipt has long been damaged
// on B, and now C is down.
class DamagedSlot : public LostStage {
 public:
  DamagedSlot() {
    run_guest(kHolder, damaged, "x");
    run_guest(kHolder, "other", "x");
    const SectorNo slot = full_layout(kHolder).will(*id_of(kHolder)).first;
    bury(kHolder);
    corrupt(kB, slot);
    wait(10min);
    kill_disk(kC);
    wait(10s);
  }

  const std::string damaged = image_on(kA);
};

}  // namespace tenure::sim
