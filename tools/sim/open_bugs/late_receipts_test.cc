// A request is refused, and its receipt lands all the same.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

TEST(LateReceipt, OfARequestThatWasRefusedLeavesTheGuestListed) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  cluster.bury(kHolder);
  const Story::Call* call = nullptr;
  cluster.stall_receipts(kRival, 14s, [&] {
    cluster.world.array(kA).hold_sectors(kRival, {});
    call = &cluster.ask(kRival, "vm");
  });
  EXPECT_TRUE(call->granted() || cluster.body(kWitness, "vm") == "x");
}

}  // namespace
}  // namespace tenure::sim
