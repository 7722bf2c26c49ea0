// X92. Each crash of a daemon can cost a slot of its ring, which a slow disk is slow to give back.

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

TEST(LastSlots, AreKeptUntilTheHostNeedsThatDisk) {
  Stage cluster({.timers = *Timers::custom(1s, 15500ms)});
  cluster.wait(1min);
  cluster.slow({kC}, {.latency = 900ms, .iops = 20}, kForGood);
  cluster.wait(1min);
  for (size_t crash = 0; crash < 3 * Layout::kPulseSlots; ++crash) crash_during_a_pulse(cluster);
  cluster.wait(2s);
  cluster.kill_disk(kA);
  cluster.wait(1min);

  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
