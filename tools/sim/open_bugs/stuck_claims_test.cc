// H16. An array goes away with a write of a host that is claiming its ID, and the claim then fails.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(StuckClaims, AHostThatLosesItsClaimIsNotReset) {
  Stage cluster({.hostility = {.keeps_writes = true}});
  cluster.kill_host(kHolder);
  cluster.wait(2min);
  cluster.when(kHolder, Moment::kWriteSent, [&](DiskNumber) {
    cluster.stall({kC}, 10min);
    cluster.cut({kHolder}, {kB}, Cut::kErrors, 1s, Traffic::kWrites);
  });
  cluster.world.start(kHolder);
  cluster.wait(5min);

  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
