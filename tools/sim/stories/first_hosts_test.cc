// S1 and Q1. A host claims no ID until it can tell its disks from old copies.

#include "sim/stories/restored_together.h"
#include "sim/stories/unlucky_draws.h"

namespace tenure::sim {
namespace {

class OldCopies : public RestoredTogether {};
INSTANTIATE_TEST_SUITE_P(Disks, OldCopies, testing::Values(1, 3));

TEST_P(OldCopies, AHolderThatNoCopyShowsKeepsItsLease) {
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

// The copies show only the holder's last life, and its new ID as free.
TEST_P(OldCopies, AnIdThatTheCopiesShowAsFreeIsNotTakenTwice) {
  cluster.kill_host(kRival);
  cluster.wait(1min);
  take_copies();
  const HostId id = cluster.unused_id();
  cluster.reboot(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.wait(1min);
  restore();
  cluster.world.start(kRival, {.host_id = id});
  EXPECT_FALSE(cluster.joins(kRival, 3min));
}

// K103. The holder has the lease that keeps repairs apart.
TEST_P(OldCopies, LetNoNewcomerBeginASecondRepair) {
  cluster.kill_host(kRival);
  cluster.wait(1min);
  take_copies();
  cluster.world.boot(kHolder)->daemon().node().acquire(
      {"tenure: disk repair", 1s, DiskSet()},
      [](const AcquireResult& result) { EXPECT_THAT(result, granted()); });
  cluster.wait(1min);
  restore(20s);
  cluster.world.start(kRival);
  cluster.wait(1s);
  EXPECT_THAT(cluster.repair(kRival, kA).error(), HasSubstr("cannot start"));
}

class HeadStarts : public testing::Test {
 protected:
  HeadStarts() {
    for (const DiskNumber disk : world.all_disks()) copies.push_back(world.array(disk).storage());
  }
  // To how the format left them.
  void restore() {
    for (const DiskNumber disk : world.all_disks()) {
      cluster.begin_doubt(disk);
      cluster.crash_disk(disk, 1ms, 10ms);
      world.array(disk).storage() = copies[disk];
    }
    cluster.cut({kHolder}, world.all_disks(), Cut::kLoseRequests, 20s);
    cluster.wait(1s);
  }

  World world{{.hosts = 2, .hostility = kHostile}};
  Story cluster{world};
  std::vector<Storage> copies;
};

TEST_F(HeadStarts, ServeOneHostThoughTheDisksGoBackToTheirFormat) {
  world.start(kHolder, {.host_id = 1});
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 1s), granted());
  restore();
  world.start(kRival, {.host_id = 1});
  EXPECT_THAT(cluster.acquire(kRival, "vm", 3min), testing::Not(granted()));
  EXPECT_EQ(cluster.id_of(kRival), std::nullopt);
  EXPECT_THAT(cluster.failures(), testing::IsEmpty());
}

// The holder has waited its fence time, as it was not on the machine that made the cluster.
TEST_F(HeadStarts, EndOnceAnotherHostMayHaveJoined) {
  const auto kept = std::exchange(world.context().head_starts, {});
  world.start(kHolder);
  ASSERT_THAT(cluster.acquire(kHolder, "vm", kDefaultTimers.longest_fence() + 3s), granted());
  restore();
  world.context().head_starts = kept;
  world.start(kRival);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 3min), testing::Not(granted()));
  EXPECT_THAT(cluster.failures(), testing::IsEmpty());
}

// The restore comes before the holder has renewed twice.
TEST_F(HeadStarts, AreNotHiddenFromAWaitingHostByABriefBreak) {
  const auto kept = std::exchange(world.context().head_starts, {});
  world.start(kRival);
  cluster.wait(30s);
  world.context().head_starts = kept;
  world.start(kHolder);
  cluster.wait(500ms);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  restore();
  EXPECT_THAT(cluster.acquire(kRival, "vm", 3min), testing::Not(granted()));
  EXPECT_THAT(cluster.failures(), testing::IsEmpty());
}

TEST(FirstHosts, AreFoundByThoseThatStartedWithThem) {
  World world({.hosts = 100});
  EXPECT_TRUE(Story(world).start_all(5s));
}

TEST(FirstHosts, WaitOneFenceTimeTogetherWithNoHeadStart) {
  World world({.hosts = 100, .head_start = false});
  Story cluster(world);
  EXPECT_FALSE(cluster.start_all(kDefaultTimers.longest_fence()));
  EXPECT_THAT(world.members(), testing::IsEmpty());
  EXPECT_TRUE(cluster.start_all(5s));
}

// R222.
TEST(LoneSurvivors, AreSoonHeardByALargeFleetWithACache) {
  constexpr HostNumber kHosts = 270;
  World world({.hosts = 1000});
  Story cluster(world);
  for (HostNumber host = 0; host < kHosts; ++host) world.start(host);
  ASSERT_TRUE(world.run_until([&] { return world.members().size() == kHosts; }, 1min));
  cluster.wait(3s);
  for (HostNumber host = 1; host < kHosts; ++host) {
    cluster.kill_host(host);
    world.start(host);
  }
  cluster.wait(8s);
  EXPECT_EQ(world.members().size(), kHosts);
}

// T805.
TEST(LoneSurvivors, LetAFewHostsWithACacheJoinInFiveSeconds) {
  // At other moments, A512 can make a newcomer wait for one more pulse.
  const auto just_before_a_pulse = [](Story& cluster) {
    cluster.wait_for_renewal(0);
    cluster.wait(750ms);
  };
  for (const HostNumber hosts : {2, 12, 20}) {
    for (uint64_t seed = 1; seed <= 3; ++seed)
      expect_to_join_beside_a_survivor(hosts, seed, just_before_a_pulse);
  }
}

}  // namespace
}  // namespace tenure::sim
