// A request is refused, and its receipt lands all the same.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

TEST(LateReceipt, OfARequestThatWasRefusedLeavesALeaseWithNoDefinitionListed) {
  LostStage cluster;
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait(5s);
  cluster.bury(kHolder);
  const Story::Call* call = nullptr;
  cluster.stall_receipts(kRival, 14s, [&] {
    cluster.world.array(kA).hold_sectors(kRival, {});
    call = &cluster.ask(kRival, "vm");
  });
  EXPECT_TRUE(call->granted() || cluster.names(kWitness) == Names{"vm"});
}

}  // namespace
}  // namespace tenure::sim
