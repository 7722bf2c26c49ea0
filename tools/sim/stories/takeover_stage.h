#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim {

// A host has died while the one disk was slow, so ballots give way to its takeover. It is
// quick again, and kHolder has a lease to hand over.
class DuringATakeover : public Stage {
 public:
  explicit DuringATakeover(Duration later = {})
      : Stage({.hosts = 4, .disks = 1, .timers = kRareRenewals}) {
    EXPECT_THAT(acquire(kDead, "other"), granted());
    wait(1min);
    wait_for_renewal(kDead);
    kill_host(kDead);
    slow({kA}, {.latency = 200ms}, 43s);
    wait(44s + later);
    generation_ = acquire(kHolder, "vm").generation;
  }

  // kWitness asks just as the lease is offered, and meets a short delay at that point.
  void expect_a_prompt_handover_past_a_claim(Point delayed) {
    clients(kHolder).offer("vm", [](const auto& offer) { EXPECT_TRUE(offer); });
    wait(10ms);
    ask(kWitness, "vm");
    upon(kWitness, delayed, [this] { cut({kWitness}, {kA}, Cut::kHoldReplies, 30ms); });
    wait(2ms);
    const Call& call = ask(kRival, {.lease = "vm", .wait = 1min, .presents = generation_});
    wait(500ms);
    EXPECT_TRUE(call.granted());
  }

 private:
  static constexpr HostNumber kDead = 3;
  Generation generation_ = 0;
};

}  // namespace tenure::sim
