// A host loses its one shared disk before it has heard enough to tell who is on snapshots.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

void show_snapshots(Stage& cluster, HostNumber stray) {
  for (const DiskNumber disk : {kA, kB})
    cluster.divert({stray}, disk, cluster.contents(disk), kForGood);
}

void wait_until_unshared(Stage& cluster, HostNumber host) {
  const auto sees_it = [&] {
    const Vitals vitals = cluster.world.boot(host)->daemon().node().vitals();
    return vitals.disks[kA].status.state == DiskState::kUnshared &&
           vitals.disks[kB].status.state == DiskState::kUnshared;
  };
  ASSERT_TRUE(cluster.world.run_until(sees_it, 1min, 100ms));
}

TEST(LyingDisks, AHostThatSeesTwoUnsharedAndLosesTheThirdIsResetBeforeATakeover) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Stage cluster({.seed = seed});
    cluster.wait(2min);
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    show_snapshots(cluster, kHolder);
    for (int looks = 0; looks < 120 && cluster.state_of(kA, kHolder) != DiskState::kUnshared;
         ++looks)
      cluster.wait(500ms);
    cluster.hide(kHolder, {kC});
    const bool moved = cluster.acquire(kRival, "vm", 5min).outcome == Outcome::kGranted;
    EXPECT_TRUE(!moved || cluster.reset_at(kHolder)) << seed;
  }
}

void expect_desertion_to_outlast_a_restart(const Timers& timers) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster({.seed = seed, .timers = timers});
    cluster.wait(2min);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
    show_snapshots(cluster, kHolder);
    wait_until_unshared(cluster, kHolder);
    cluster.hide(kHolder, {kC});
    cluster.wait(11s);
    cluster.kill_daemon(kHolder, 100ms);
    EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 5min), granted());
    EXPECT_TRUE(cluster.reset_at(kHolder));
  }
}

TEST(DesertedDisks, OutlastARestartOfTheDaemon) {
  expect_desertion_to_outlast_a_restart(kDefaultTimers);
  expect_desertion_to_outlast_a_restart(kRareRenewals);
}

// Neither of two hosts has most with it, so both suspect their disks for as long as the split
// lasts.
struct EvenSplit : testing::Test {
  EvenSplit() {
    cluster.wait(2min);
    show_snapshots(cluster, kHolder);
    cluster.wait(1min);
    cluster.kill_daemon(kRival, 100ms);
    cluster.wait(2min);
  }

  Stage cluster{{.hosts = 2}};
};

TEST_F(EvenSplit, ARestartOfThePeerDoesNotClearTheStray) {
  EXPECT_EQ(cluster.state_of(kA, kHolder), DiskState::kUnshared);
  EXPECT_THAT(cluster.acquire(kHolder, "vm", 1min), testing::Not(granted()));
}

TEST_F(EvenSplit, ARestartedPeerGoesOnOnceTheStrayIsSwitchedOff) {
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), granted());
}

TEST(DesertedDisks, CostARestartedPeerThatLacksTheThirdNoReset) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster({.seed = seed});
    cluster.wait(2min);
    show_snapshots(cluster, kHolder);
    wait_until_unshared(cluster, kRival);
    cluster.wait(100ms);
    cluster.hide(kRival, {kC});
    cluster.kill_daemon(kRival, 100ms);
    cluster.wait(1min);
    EXPECT_FALSE(cluster.reset_at(kRival));
  }
}

TEST(DesertedDisks, ResetOnlyTheStrayWhenTheThirdDiesForEveryone) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster({.seed = seed});
    cluster.wait(2min);
    show_snapshots(cluster, kHolder);
    for (const HostNumber host : {kHolder, kRival, kWitness}) wait_until_unshared(cluster, host);
    cluster.kill_disk(kC);
    cluster.wait(3min);
    EXPECT_TRUE(cluster.reset_at(kHolder));
    EXPECT_EQ(cluster.resets(), 1);
  }
}

}  // namespace
}  // namespace tenure::sim
