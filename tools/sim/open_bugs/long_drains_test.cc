// T98: a host keeps its last pulse slot back, and so has no margin left for a stall.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(SparedSlots, LeaveAHostItsMarginForAStall) {
  Timers timers = *Timers::profile("fast");
  timers.drain = 40s;
  Stage cluster({.timers = timers});
  cluster.wait(2min);
  for (int spoilt = 0; spoilt < 3; ++spoilt) {
    cluster.wait_for_renewal(kHolder);
    cluster.wait(1900ms);
    cluster.cut({kHolder}, {kA, kB, kC}, Cut::kErrors, 200ms, Traffic::kWrites);
  }
  cluster.wait(13s);
  cluster.stall({kA, kB, kC}, 8s);
  cluster.wait(1min);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
