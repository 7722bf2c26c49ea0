// Two hosts share no disk that keeps its writes, and no connection breaks.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::Not;

// The holder reaches A and B, and the rival A and C. Only the holder sees what it writes to A.
TEST(LyingDisks, AHolderOutlivesASplitOfTheOnlySharedDisk) {
  const ExpectedBreach bug{"takes vm"};
  Stage cluster;
  cluster.kill_host(kWitness);
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kB});
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  cluster.begin_doubt(kA);
  cluster.divert({kHolder}, kA, cluster.contents(kA), kForGood);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 5min), Not(granted()));
}

TEST(LyingDisks, AHostWithNothingButSnapshotsGrantsNothing) {
  const ExpectedBreach bug{"takes vm"};
  Stage cluster;
  cluster.wait(2min);
  for (const DiskNumber disk : {kA, kB, kC})
    cluster.divert({kRival}, disk, cluster.contents(disk), kForGood);
  cluster.wait(500ms);
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 10s), granted());
  EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), Not(granted()));
}

}  // namespace
}  // namespace tenure::sim
