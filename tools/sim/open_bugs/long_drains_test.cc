// T98: a host keeps its last pulse slot back, and so has no margin left for a stall.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(SparedSlots, LeaveAHostItsMarginForAStall) {
  Timers timers = *Timers::profile("fast");
  timers.drain = 40s;
  Stage cluster({.timers = timers});
  cluster.wait(2min);
  cluster.wait_for_renewal(kHolder);
  cluster.wait(1750ms);
  for (int spoilt = 0; spoilt < 3; ++spoilt) {
    cluster.cut({kHolder}, {kA, kB, kC}, Cut::kErrors, 500ms, Traffic::kWrites);
    cluster.wait(timers.renew);
  }
  cluster.wait(12s);
  cluster.stall({kA, kB, kC}, 8s);
  cluster.wait(1min);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
