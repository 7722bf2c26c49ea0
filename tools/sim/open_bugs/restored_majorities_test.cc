// Q1. All three disks are restored under running hosts.

#include "sim/stories/restored_together.h"

namespace tenure::sim {
namespace {

class RestoredMajority : public RestoredTogether {};
INSTANTIATE_TEST_SUITE_P(Disks, RestoredMajority, testing::Values(3));

TEST_P(RestoredMajority, ABriefBreakHidesNoRenewalThatEndsALongCut) {
  ASSERT_THAT(ask(kHolder, {}), granted());
  cluster.cut({kHolder}, cluster.world.all_disks(), Cut::kHoldRequests, 20s);
  cluster.wait(19s);
  cluster.freeze(kRival, Part::kDaemon, 3s);
  cluster.wait(50ms);
  take_copies();
  cluster.wait(2500ms);
  restore(kForGood, 10ms);
  cluster.wait(1s);
  ask(kRival, {.wait = 3min});
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

}  // namespace
}  // namespace tenure::sim
