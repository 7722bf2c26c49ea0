// R303. Even a fence time that `--fence` has fixed grows by the pause between rationed pulses.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(FixedFences, LeaveAHostItsMarginAfterTwoErrors) {
  Timers timers = *Timers::custom(1s, 36s);
  timers.drain = 30s;
  Stage cluster({.timers = timers});
  cluster.wait(2min);
  for (int bout = 0; bout < 2; ++bout) {
    cluster.cut(cluster.world.all_hosts(), {kA, kB, kC}, Cut::kErrors, 1s, Traffic::kWrites);
    cluster.wait(2500ms);
  }
  cluster.wait(6s);
  cluster.stall({kA, kB, kC}, timers.ride_out() - 1s);
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
