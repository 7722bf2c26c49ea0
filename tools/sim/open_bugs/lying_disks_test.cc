// Two hosts share no disk that keeps its writes, and no connection breaks.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::Not;

// The holder reaches A and B, and the rival A and C.
TEST(LyingDisks, AGrantOutlivesARollbackOfTheOnlySharedDisk) {
  Stage cluster;
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kB});
  cluster.wait(2min);
  const Storage old = cluster.contents(kA);
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 10s), granted());
  cluster.wait(10ms);
  cluster.begin_doubt(kA);
  cluster.contents(kA) = old;
  EXPECT_THAT(cluster.acquire(kRival, "vm"), Not(granted()));
}

TEST(LyingDisks, AHostWithNothingButSnapshotsGrantsNothing) {
  Stage cluster;
  cluster.wait(2min);
  for (const DiskNumber disk : {kA, kB, kC})
    cluster.divert({kRival}, disk, cluster.contents(disk), kForGood);
  cluster.wait(500ms);
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 10s), granted());
  EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), Not(granted()));
}

TEST(LyingDisks, AHostThatSeesTwoUnsharedAndLosesTheThirdIsResetBeforeATakeover) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Stage cluster({.seed = seed});
    cluster.wait(2min);
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    for (const DiskNumber disk : {kA, kB})
      cluster.divert({kHolder}, disk, cluster.contents(disk), kForGood);
    for (int looks = 0; looks < 120 && cluster.state_of(kA, kHolder) != DiskState::kUnshared;
         ++looks)
      cluster.wait(500ms);
    cluster.hide(kHolder, {kC});
    const bool moved = cluster.acquire(kRival, "vm", 5min).outcome == Outcome::kGranted;
    EXPECT_TRUE(!moved || cluster.reset_at(kHolder)) << seed;
  }
}

}  // namespace
}  // namespace tenure::sim
