// journal/bugs/Z22.md

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

TEST(DeadAsker, ThatWasRefusedLeavesALostGuestItsDefinition) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  cluster.bury(kHolder);
  const Story::Call* call = nullptr;
  cluster.stall_receipts(kRival, 2min, [&] {
    cluster.world.array(kA).hold_sectors(kRival, {});
    call = &cluster.ask(kRival, "vm");
  });
  ASSERT_FALSE(call->granted());
  ASSERT_EQ(cluster.names(kWitness), Names{"vm"});
  EXPECT_EQ(cluster.body(kWitness, "vm"), "x");
}

}  // namespace
}  // namespace tenure::sim
