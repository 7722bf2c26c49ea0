// journal/bugs/T425.md

#include "sim/stories/first_sweeps.h"

namespace tenure::sim {
namespace {

TEST(UnsweptWill, HoldsUpNoNewName) {
  LostStage cluster;
  cluster.hold_up_a_sweep();
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 1min), granted());
}

// journal/bugs/R443.md
TEST(UnsweptWill, ListsNoStoppedGuestWhileNoHostReachesItsOnlyCopy) {
  const ExpectedBreach bug{"as lost"};
  LostStage cluster;
  leave_the_will_only_on_a(cluster);
  cluster.kill_disk(kA);
  ASSERT_TRUE(cluster.start_all());
  EXPECT_THAT(cluster.names(kHolder), testing::Not(testing::Contains(image_on(kA))));
}

}  // namespace
}  // namespace tenure::sim
