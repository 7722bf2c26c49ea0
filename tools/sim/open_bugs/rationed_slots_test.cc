// P21. A host that rations its slots does not renew, though the disks would take a pulse.

#include "sim/stories/stage.h"
#include "sim/world/audit.h"

namespace tenure::sim {
namespace {

TEST(RationedSlots, LeaveAHostItsMarginForAStall) {
  Timers timers = kDefaultTimers;
  timers.drain = 30s;
  Stage cluster({.timers = timers});
  cluster.wait(2min);
  for (int bout = 0; bout < 2; ++bout) {
    cluster.cut(cluster.world.all_hosts(), {kA, kB, kC}, Cut::kErrors, 1s, Traffic::kWrites);
    cluster.wait(2500ms);
  }
  cluster.wait(6s);
  cluster.stall({kA, kB, kC}, stall_ridden_out(timers));
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
