#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim {

// The rival has the new address of disk C, and the others still use the old array.
class OldArray : public Stage {
 public:
  explicit OldArray(const Setup& setup = {}) : Stage(setup) { wait(2min); }

  void divert_others() {
    for (const HostNumber host : {kHolder, kWitness}) world.array(kC).divert(host, contents(kC));
    swap_disk(kC, world.blank_disk());
  }
  // Unless it reloads, its old address now leads to the new disk.
  void present_new_disk(bool reloads = true) {
    divert_others();
    wait(5s);
    if (reloads) kill_daemon(kRival, 100ms);
    wait(reloads ? 1s : 20s);
  }
  std::string refusal() {
    const Result<> repaired = repair(kRival, kC);
    return repaired ? "" : repaired.error();
  }
};

}  // namespace tenure::sim
