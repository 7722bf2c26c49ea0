// R202. Peers count an array that has stalled as heard, and nobody can compare it.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(StalledJoins, EndWithinAFenceTimeOfASecondArraysRestart) {
  Stage cluster;
  cluster.kill_host(kRival);
  cluster.wait(2min);
  cluster.stall({kA}, kForGood);
  cluster.wait(5s);
  cluster.crash_disk(kB, 1ms, 100ms);
  cluster.wait(5s);
  cluster.world.start(kRival);
  EXPECT_TRUE(cluster.joins(kRival, kFailover + 6s));
}

}  // namespace
}  // namespace tenure::sim
