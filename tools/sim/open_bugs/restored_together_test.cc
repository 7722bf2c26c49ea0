// S1. The copies are from when no host ran.

#include "sim/stories/restored_together.h"

namespace tenure::sim {
namespace {

INSTANTIATE_TEST_SUITE_P(Disks, RestoredTogether, testing::Values(1, 3));

TEST_P(RestoredTogether, AHolderThatNoCopyShowsKeepsItsLease) {
  cluster.kill_host(kRival);
  cluster.wait(2min);
  cluster.world.boot(kHolder)->stop();
  cluster.wait(10s);
  take_copies();
  cluster.world.start(kHolder);
  ASSERT_THAT(ask(kHolder, {.wait = 2min}), granted());
  restore();
  cluster.world.start(kRival);
  EXPECT_THAT(ask(kRival, {.wait = 3min}), testing::Not(granted()));
}

// J7. The copy shows the rival's last life, so the rival waits a fence time, but for no drain.
TEST(RestoredOnlyDisk, AnUnseenHostsIdIsTakenOnlyOnceItsWritesHaveEnded) {
  Stage cluster{{.hosts = 2, .disks = 1, .hostility = kHostile}};
  cluster.kill_host(kHolder);
  cluster.wait(2min);
  const Storage copy = cluster.contents(kA);
  const HostId id = cluster.unused_id();
  cluster.world.start(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.kill_host(kRival);
  cluster.swap_disk(kA, copy);
  cluster.hide(kHolder, {kA});
  cluster.world.start(kRival, {.host_id = id});
  EXPECT_TRUE(cluster.joins(kRival));
}

}  // namespace
}  // namespace tenure::sim
