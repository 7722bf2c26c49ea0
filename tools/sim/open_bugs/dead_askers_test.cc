// journal/bugs/Z22.md

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

TEST(DeadAsker, ThatWasRefusedLeavesALostGuestItsDefinition) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  cluster.bury(kHolder);
  cluster.hold_up(kRival, cluster.full_layout(kRival).wills());
  const Story::Call& call = cluster.ask(kRival, "vm");
  cluster.wait(100ms);
  // The last write before the grant lands on every disk, unanswered, and no other follows it.
  cluster.cut({kRival}, cluster.world.all_disks(), Cut::kLoseReplies, kForGood);
  cluster.let_go(kRival);
  cluster.cut({kRival}, cluster.world.all_disks(), Cut::kLoseRequests, kForGood);
  cluster.wait(3min);
  ASSERT_FALSE(call.granted());
  ASSERT_EQ(cluster.names(kWitness), Names{"vm"});
  EXPECT_EQ(cluster.body(kWitness, "vm"), "x");
}

}  // namespace
}  // namespace tenure::sim
