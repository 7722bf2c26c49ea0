// Repairs that are cut short, and made again on another disk.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// The holder has one new disk in C's place, and is cut off as it repairs that. The others have
// another. If both had one copy number, each would make a majority that the other cannot see.
TEST(Repair, TwoNewDisksForOnePlaceAreNeverBothUsed) {
  Stage cluster;
  cluster.wait(2min);
  cluster.world.array(kC).divert(kHolder, cluster.world.blank_disk());
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(5s);
  cluster.clients(kHolder).repair_disk(kC, [](const Result<>&) {});
  cluster.wait(1s);
  cluster.hide(kHolder, {kA, kB}, 30s);
  cluster.wait(20s);
  cluster.kill_host(kHolder);
  cluster.wait(1min);
  ASSERT_TRUE(cluster.repair(kRival, kC));
  ASSERT_TRUE(cluster.start_all());
  cluster.wait(2min);

  cluster.hide(kHolder, {kB}, 10s);
  cluster.hide(kRival, {kA}, 10s);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), granted());
  EXPECT_THAT(cluster.acquire(kHolder, "vm"), testing::Not(granted()));
  EXPECT_EQ(cluster.state_of(kC, kHolder), DiskState::kEmpty);
}

}  // namespace
}  // namespace tenure::sim
