// T861. After a power loss, the disks are settled before any host has swept them.

#include "sim/stories/first_sweeps.h"

namespace tenure::sim {
namespace {

TEST(FirstSweeps, AreAwaitedWhereOnlyAFarDiskHasTheWill) {
  LostStage cluster;
  const HostId id = leave_the_will_only_on_a(cluster);
  cluster.slow({kA}, {.latency = 300ms}, kForGood);
  cluster.world.start(kHolder, {.host_id = id});
  cluster.wait(6s);
  cluster.world.start(kWitness);
  ASSERT_TRUE(cluster.joins(kHolder));
  EXPECT_EQ(cluster.names(kHolder), Names{image_on(kB)});
  cluster.run_guest(kHolder, image_on(kC), "z");
  cluster.wait(2min);
  EXPECT_EQ(cluster.names(kHolder), Names{image_on(kB)});
}

// T1000. The rival has read the old will, and has long been sure of it.
void join_after_a_host_that_lacks_a(LostStage& cluster) {
  cluster.hide(kRival, {kA});
  cluster.world.start(kRival);
  ASSERT_TRUE(cluster.joins(kRival));
  cluster.wait(2min);
  cluster.world.start(kWitness);
  ASSERT_TRUE(cluster.joins(kWitness));
}

TEST(FirstSweeps, ReachEveryMemberBeforeTheFinderOfANewerWillListsIt) {
  for (const Duration pause : {0ms, 2500ms, 3100ms, 60'000ms}) {
    LostStage cluster;
    leave_the_will_only_on_a(cluster);
    join_after_a_host_that_lacks_a(cluster);
    cluster.wait(pause);
    ASSERT_EQ(cluster.names(kWitness), Names{image_on(kB)});
    EXPECT_EQ(cluster.names(kRival), Names{image_on(kB)}) << to_seconds(pause);
  }
}

// A508. The disk with the newer will takes no writes.
TEST(FirstSweeps, ReachEveryMemberThoughThatWillsDiskRefusesWrites) {
  LostStage cluster;
  leave_the_will_only_on_a(cluster);
  cluster.cut({kWitness}, {kA}, Cut::kErrors, kForGood, Traffic::kWrites);
  join_after_a_host_that_lacks_a(cluster);
  ASSERT_EQ(cluster.names(kWitness), Names{image_on(kB)});
  EXPECT_EQ(cluster.names(kRival), Names{image_on(kB)});
}

// A guest was lost, and then held and stopped elsewhere. Only A keeps the receipt.
TEST(FirstSweeps, ReachEveryMemberBeforeTheFinderOfANewerReceiptLeavesAGuestOut) {
  LostStage cluster;
  cluster.run_guest(kHolder, image_on(kA), "x");
  cluster.bury(kHolder);
  const Storage backup = cluster.contents(kB);
  const Storage missed = cluster.contents(kC);
  cluster.hide(kWitness, {kC}, 30s);
  ASSERT_THAT(cluster.acquire(kWitness, image_on(kA), 10s), granted());
  cluster.wait(10s);
  ASSERT_TRUE(cluster.release(kWitness, image_on(kA)));
  for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
  cluster.wait(1min);
  cluster.swap_disk(kB, backup);
  cluster.swap_disk(kC, missed);
  join_after_a_host_that_lacks_a(cluster);
  ASSERT_EQ(cluster.names(kWitness), Names());
  EXPECT_EQ(cluster.names(kRival), Names());
}

// Only B has the last will of those that answer, which a member on A and C could not read.
TEST(FirstSweeps, HoldNoListBackForLongWhileAnArrayIsDown) {
  LostStage cluster;
  cluster.hide(kHolder, {kC}, 30s);
  cluster.run_guest(kHolder, image_on(kB), "y");
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.kill_disk(kA);
  ASSERT_TRUE(cluster.start_all());
  const Instant joined = cluster.now();
  EXPECT_EQ(cluster.names(kRival), Names{image_on(kB)});
  EXPECT_LT(to_seconds(cluster.now() - joined), 10);
}

// S263. The holder dies with its last head on B alone.
void list_while_an_array_refuses_writes(uint64_t seed) {
  for (const Cut cut : {Cut::kErrors, Cut::kLoseRequests}) {
    for (const Duration before_the_death : {0s, 5s}) {
      SCOPED_TRACE(fmt::format("cut {}, {} s", static_cast<int>(cut), before_the_death / 1s));
      LostStage cluster({.seed = seed});
      cluster.run_guest(kHolder, image_on(kB), "y");
      cluster.wait(10s);
      cluster.cut(cluster.world.all_hosts(), {kA}, cut, kForGood, Traffic::kWrites);
      cluster.wait(10s);
      cluster.fail_sectors({kHolder}, {kC}, cluster.layout().will_heads(*cluster.id_of(kHolder)),
                           kForGood);
      const auto unfinished = cluster.start_define(kHolder, image_on(kB), "z");
      cluster.wait(100ms + before_the_death);
      for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
      for (const HostNumber host : {kRival, kWitness}) cluster.world.start(host);
      ASSERT_TRUE(cluster.joins(kRival));
      const Instant joined = cluster.now();
      EXPECT_EQ(cluster.names(kRival), Names{image_on(kB)});
      EXPECT_LT(to_seconds(cluster.now() - joined), 30);
    }
  }
}

// S400 shows on one seed in six.
TEST(FirstSweeps, NorWhileAnArrayRefusesWrites) {
  for (uint64_t seed = 1; seed <= 12; ++seed) list_while_an_array_refuses_writes(seed);
}

}  // namespace
}  // namespace tenure::sim
