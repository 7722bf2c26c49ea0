// T800. Restored disks have forgotten that the timers grew, so a newcomer goes by their limit.

#include "sim/stories/retiming.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

const Duration kPatientsLimit = profile("patient").longest_fence();
const Duration kDefaultLimit = kDefaultTimers.longest_fence();

// The holder has the lease. Every disk will go back to now, and the holder be cut off.
class LongerTimers : public testing::Test {
 protected:
  void copy_the_disks_without(const Hosts& off) {
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    for (const HostNumber host : off) cluster.kill_host(host);
    cluster.wait(1min);
    for (const DiskNumber disk : {kA, kB, kC}) copies_.push_back(cluster.contents(disk));
  }
  void restore() {
    for (const DiskNumber disk : {kA, kB, kC}) cluster.swap_disk(disk, copies_[disk]);
    cluster.hide(kHolder, {kA, kB, kC});
    cluster.wait(1s);
  }
  void expect_a_grant_after_the_reset() {
    EXPECT_THAT(cluster.acquire(kRival, "vm", 3min), granted());
    EXPECT_TRUE(cluster.reset_at(kHolder));
  }

  RetimedStage cluster{{.hostility = kHostile}};

 private:
  std::vector<Storage> copies_;
};

TEST_F(LongerTimers, AreAwaitedByAMachineThatWasOffSinceTheyWereSet) {
  copy_the_disks_without({kRival, kWitness});
  ASSERT_THAT(cluster.set_timers("patient", kHolder), succeeded());
  restore();
  cluster.world.start(kRival);
  expect_a_grant_after_the_reset();
}

// R360.
TEST_F(LongerTimers, AreAwaitedThoughAPeerStartedSooner) {
  copy_the_disks_without({kRival, kWitness});
  ASSERT_THAT(cluster.set_timers("patient", kHolder), succeeded());
  restore();
  cluster.world.start(kWitness);
  cluster.wait(45s);
  cluster.world.start(kRival);
  expect_a_grant_after_the_reset();
}

// A peer that knows of them would take that verdict for the holder's check-in.
TEST_F(LongerTimers, KeepANewcomerFromGivingAVerdictByTheOldOnes) {
  copy_the_disks_without({kRival, kWitness});
  ASSERT_THAT(cluster.set_timers("patient", kHolder), succeeded());
  restore();
  Boot& boot = cluster.world.start(kWitness);
  cluster.wait(1s);
  Node& newcomer = boot.daemon().node();
  EXPECT_TRUE(cluster.world.run_until([&] { return newcomer.vitals().verdicts > 0; }, 3min));
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

// T940.
TEST_F(LongerTimers, AreAwaitedByAMaintenanceIfTheyWereSetWhileHostsRan) {
  copy_the_disks_without({kRival, kWitness});
  ASSERT_THAT(cluster.set_timers("patient", kHolder), succeeded());
  restore();
  ASSERT_TRUE(Maintainer(cluster.world, kWitness, {}).await());
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

TEST_F(LongerTimers, AreAwaitedByAMaintenanceIfAnEarlierOneSetThem) {
  copy_the_disks_without({kRival, kWitness});
  cluster.kill_host(kHolder);
  ASSERT_TRUE(Maintainer(cluster.world, kWitness, {.timers = profile("patient")}).await());
  cluster.world.start(kHolder);
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 2min), granted());
  restore();
  ASSERT_TRUE(Maintainer(cluster.world, kWitness, {}).await());
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

// From the boot of every host after a power loss, to a grant.
double cold_start(Stage& cluster) {
  cluster.wait(10s);
  for (const HostNumber host : cluster.world.hosts_up()) cluster.kill_host(host);
  cluster.wait(10s);
  const Instant booted = cluster.now();
  for (const HostNumber host : cluster.world.all_hosts()) cluster.world.start(host);
  EXPECT_THAT(cluster.acquire(kHolder, "cold", 5min), granted());
  const double took = to_seconds(cluster.now() - booted);
  EXPECT_TRUE(cluster.start_all());
  return took;
}

auto a_drain_over(Duration limit) {
  return testing::AllOf(testing::Gt(to_seconds(limit + kDrain)),
                        testing::Lt(to_seconds(limit + kDrain + 1500ms)));
}

TEST(FenceLimits, SetTheTimeOfAColdStart) {
  for (const auto& [timers, limit] : {std::pair(profile("default"), 57s),
                                      {profile("fast"), 43s},
                                      {profile("quick"), 24s},
                                      {profile("patient"), 97s},
                                      {*Timers::custom(1s, 12s), 12s}}) {
    Stage cluster({.timers = timers});
    EXPECT_THAT(cold_start(cluster), a_drain_over(limit));
  }
}

TEST(FenceLimits, CostNothingBesideARunningHost) {
  RetimedStage cluster;
  const Instant booted = cluster.now();
  cluster.reboot(kRival);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 1min), granted());
  EXPECT_LT(cluster.now() - booted, 5s);
  EXPECT_LT(cluster.failover(), kFailover);
}

TEST(FenceLimits, RefuseLongerTimersToACommandAndAMaintenance) {
  RetimedStage cluster({.fence_limit = kDefaultLimit});
  EXPECT_THAT(cluster.set_timers("patient").error(), HasSubstr("limit is 57 s"));
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  Maintainer run(cluster.world, kWitness, {.timers = profile("patient")});
  ASSERT_FALSE(run.await());
  EXPECT_THAT(run.result()->error().reason, HasSubstr("limit is 57 s"));
  EXPECT_TRUE(cluster.start_all());
}

TEST(FenceLimits, BindAHostWhoseChipNeedsMore) {
  RetimedStage cluster({.timers = profile("fast"), .fence_limit = 43s});
  cluster.reboot(kHolder, {.watchdog = kIntelsChip});
  ASSERT_TRUE(cluster.joins(kHolder));
  EXPECT_THAT(cluster.set_timers("default").error(), HasSubstr("over the limit"));
  EXPECT_EQ(cluster.fence_of(kHolder), 43s);
  EXPECT_EQ(cluster.fence_of(kRival), 36s);
}

TEST(FenceLimits, AreLoweredWhileHostsRunAndForGood) {
  RetimedStage cluster({.fence_limit = kPatientsLimit});
  EXPECT_THAT(cold_start(cluster), a_drain_over(kPatientsLimit));
  ASSERT_THAT(cluster.set_timers("patient"), succeeded());
  EXPECT_THAT(cluster.limit_timers("default").error(), HasSubstr("`tenure timers set` first"));
  ASSERT_THAT(cluster.set_timers("default"), succeeded());
  ASSERT_THAT(cluster.limit_timers("default"), succeeded());
  EXPECT_THAT(cluster.limit_timers("default"), succeeded());
  EXPECT_THAT(cold_start(cluster), a_drain_over(kDefaultLimit));
  EXPECT_THAT(cluster.limit_timers("patient").error(), HasSubstr("can only be lowered"));
  EXPECT_THAT(cluster.set_timers("patient").error(), HasSubstr("limit is 57 s"));
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(FenceLimits, StayLoweredThoughAMaintenanceIsKilledAtAnyWrite) {
  for (uint32_t nth = 1, was_killed = true; was_killed; ++nth) {
    RetimedStage cluster;
    ASSERT_THAT(cluster.limit_timers("default"), succeeded());
    for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
    Maintainer first(cluster.world, kWitness, {});
    was_killed = first.upon_write(
        nth, [&] { first.kill(); }, [&](DiskNumber) { return cluster.layout().scratch(); });
    Maintainer second(cluster.world, kWitness, {});
    ASSERT_TRUE(second.await()) << nth;
    EXPECT_EQ(second.result()->value().cluster.fence_limit(), kDefaultLimit) << nth;
  }
}

TEST(FenceLimits, AreNotLoweredWithoutADiskOrBelowAClaim) {
  RetimedStage cluster;
  ASSERT_THAT(cluster.set_timers("quick"), succeeded());
  EXPECT_THAT(cluster.limit_timers("quick").error(), HasSubstr("`tenure maintain`"));
  cluster.kill_disk(kC);
  cluster.wait(10s);
  EXPECT_THAT(cluster.limit_timers("default").error(), HasSubstr("disk 2 is not ok"));
}

Duration awaited_limit(Stage& cluster, HostNumber host) {
  return cluster.status(host).value().fence_limit;
}

// The holder could still be told of longer timers, and take them.
TEST(FenceLimits, AreAwaitedUntilEveryHostHasPromised) {
  RetimedStage cluster;
  cluster.freeze(kHolder, Part::kDaemon, 20s);
  const auto answer = cluster.start_to_limit("default");
  cluster.wait(15s);
  EXPECT_GT(awaited_limit(cluster, kWitness), kDefaultLimit);
  EXPECT_THAT(cluster.await_answer(answer), succeeded());
  EXPECT_EQ(awaited_limit(cluster, kWitness), kDefaultLimit);
}

// A span shrinks by only a second each second.
TEST(FenceLimits, AreAwaitedUntilEverySpanHasShrunk) {
  RetimedStage cluster;
  ASSERT_THAT(cluster.set_timers("patient"), succeeded());
  cluster.start_to_set("default");
  cluster.wait(1s);
  ASSERT_THAT(cluster.limit_timers("default"), succeeded());
  EXPECT_LE(cluster.fence_of(kHolder), kDefaultLimit);
}

}  // namespace
}  // namespace tenure::sim
