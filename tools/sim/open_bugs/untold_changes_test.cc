// What a host dies without having told the disks.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

// journal/bugs/R400.md
TEST(UntoldStop, LeavesNoGuestListed) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  cluster.hide(kHolder, {kA, kB, kC});
  cluster.clients(kHolder).release("vm");
  cluster.wait(2 * kFailover);
  EXPECT_THAT(cluster.names(kRival), testing::IsEmpty());
}

// journal/bugs/R401.md
TEST(UntoldGrant, IsListedThoughTheDisksAreSlow) {
  LostStage cluster({.speed = {.latency = 300ms}});
  const Story::Call& call = cluster.ask(kHolder, {.lease = "vm", .wait = 1min});
  ASSERT_TRUE(cluster.world.run_until([&] { return call.granted(); }, 1min, 1ms));
  cluster.wait(100ms);
  cluster.bury(kHolder);
  cluster.wait(1min);
  EXPECT_EQ(cluster.names(kRival), Names{"vm"});
}

}  // namespace
}  // namespace tenure::sim
