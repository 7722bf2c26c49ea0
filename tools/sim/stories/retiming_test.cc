// An operator changes the timers while hosts hold leases.

#include "sim/stories/retiming.h"

#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

TEST(Retiming, ReturnsOnceEveryHostHasItsNewSpan) {
  RetimedStage cluster({.hosts = 8});
  cluster.reboot(5, {.watchdog = kIntelsChip});
  ASSERT_TRUE(cluster.joins(5));
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  using Step = std::tuple<const char*, Duration, Duration>;
  for (const auto& [name, fence, on_intels_chip] :
       {Step{"patient", 76s, 86s}, Step{"quick", 7500ms, 19s}, Step{"default", 36s, 46s},
        Step{"fast", 22s, 32s}, Step{"quick", 7500ms, 19s}}) {
    ASSERT_THAT(cluster.set_timers(name), succeeded()) << name;
    for (const HostNumber host : cluster.world.all_hosts())
      EXPECT_EQ(cluster.fence_of(host), host == 5 ? on_intels_chip : fence) << name;
  }
  EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
  EXPECT_EQ(cluster.resets(), 0);
  EXPECT_LE(cluster.failover(), 10s);
}

TEST(Retiming, OutranksAHostThatAsksForALongerSpanAtThatMoment) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    RetimedStage cluster({.seed = seed, .hosts = 8});
    cluster.reboot(5, {.watchdog = kIntelsChip});
    ASSERT_TRUE(cluster.joins(5));
    ASSERT_THAT(cluster.set_timers("patient"), succeeded()) << seed;
  }
}

TEST(Retiming, ToPatientRidesOutItsStallAndItsHangAtOnce) {
  RetimedStage cluster({.timers = profile("quick")});
  ASSERT_THAT(cluster.set_timers("patient"), succeeded());
  cluster.stall({kA, kB, kC}, 70s);
  cluster.wait(80s);
  cluster.freeze(kHolder, Part::kWholeHost, 20s);
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(Retiming, OutlastsRestartsAndAPowerLossWithAnArrayDown) {
  RetimedStage cluster;
  ASSERT_THAT(cluster.set_timers("patient"), succeeded());
  cluster.wait(500ms);
  cluster.kill_daemon(kHolder, 10ms);
  cluster.wait(200ms);
  EXPECT_EQ(cluster.fence_of(kHolder), 76s);
  cluster.kill_daemon(kHolder, 60s);
  cluster.wait(2min);
  ASSERT_EQ(cluster.resets(), 0);
  EXPECT_EQ(cluster.fence_of(kHolder), 76s);

  cluster.kill_disk(kC);
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  ASSERT_TRUE(cluster.start_all());
  cluster.wait(5s);
  for (const HostNumber host : cluster.world.all_hosts()) EXPECT_EQ(cluster.fence_of(host), 76s);
}

TEST(Retiming, WaitsForADeadHostOnlyUntilItsVerdict) {
  RetimedStage cluster;
  cluster.kill_host(kHolder);
  const auto answer = cluster.start_to_set("patient");
  cluster.wait(30s);
  EXPECT_EQ(cluster.fence_of(kRival), 36s);
  EXPECT_THAT(cluster.await_answer(answer), succeeded());
}

TEST(Retiming, NamesAHostThatNeitherAdoptsItNorCanBeJudged) {
  RetimedStage cluster;
  const std::string name = cluster.world.boot(kHolder)->options().name;
  const HostId id = *cluster.id_of(kHolder);
  cluster.kill_host(kHolder);
  cluster.wait(5s);
  for (const DiskNumber disk : {kA, kB}) {
    for (const size_t slot : {4, 5}) cluster.corrupt(disk, cluster.layout().pulse(id, slot));
  }
  EXPECT_THAT(cluster.set_timers("patient").error(), testing::EndsWith(": \"" + name + '"'));
}

TEST(Retiming, IsFinishedByAnotherHostIfItsOwnDies) {
  RetimedStage cluster;
  cluster.start_to_set("patient");
  cluster.wait(500ms);
  cluster.kill_host(kWitness);
  cluster.wait(3min);
  EXPECT_EQ(cluster.fence_of(kHolder), 76s);
}

TEST(Retiming, ByTwoOperatorsAtOnceSucceedsForOne) {
  RetimedStage cluster;
  const auto patient = cluster.start_to_set("patient", kHolder);
  const auto fast = cluster.start_to_set("fast", kRival);
  const bool is_patient = cluster.await_answer(patient).has_value();
  EXPECT_NE(cluster.await_answer(fast).has_value(), is_patient);
  EXPECT_EQ(cluster.fence_of(kWitness), is_patient ? 76s : 22s);
}

TEST(Retiming, NeedsEveryDiskOnlyToLengthenTheLongestSpan) {
  RetimedStage cluster;
  cluster.kill_disk(kC);
  cluster.wait(5s);
  EXPECT_THAT(cluster.set_timers("patient").error(), HasSubstr("disk 2 is not ok"));
  EXPECT_THAT(cluster.set_timers("fast"), succeeded());
  EXPECT_THAT(cluster.set_timers("default"), succeeded());
}

TEST(Retiming, ToQuickIsRefusedOnOneDisk) {
  RetimedStage cluster({.disks = 1});
  EXPECT_THAT(cluster.set_timers("quick").error(), HasSubstr("three or more disks"));
}

// The holder renews on A and B, and then B forgets. A host that boots reaches only B and C.
void outlast_an_unseen_holder(RetimedStage& cluster, const Storage& old_b) {
  {
    const NoRipening no_ripening(cluster.world);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  }
  cluster.hide(kHolder, {kB});
  cluster.swap_disk(kB, old_b);
  cluster.hide(kRival, {kA});
  cluster.world.start(kRival);
  ASSERT_TRUE(cluster.joins(kRival));
  ASSERT_THAT(cluster.acquire(kRival, image_on(kC), 10min), granted());
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

TEST(Retiming, LengthensTheWaitOfAHostThatTrustsBlind) {
  RetimedStage cluster({.hostility = kHostile});
  cluster.hide(kHolder, {kC});
  ASSERT_THAT(cluster.set_timers("patient"), succeeded());
  for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
  cluster.wait(3min);
  const Storage old_b = cluster.contents(kB);
  outlast_an_unseen_holder(cluster, old_b);
}

TEST(Retiming, GivesNoHostALongerSpanThanEveryDiskTellsOf) {
  RetimedStage cluster({.hostility = kHostile});
  const Storage old_b = cluster.contents(kB);
  for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
  cluster.hide(kHolder, {kC});
  cluster.world.boot(kHolder)->daemon().connection(kA).set_reconnection_lag(20s);
  cluster.wait(3min);
  EXPECT_LT(cluster.view(kHolder).ride_out, 30s);
  outlast_an_unseen_holder(cluster, old_b);
}

TEST(Retiming, IsWaitedOutAndKeptByMaintenance) {
  RetimedStage cluster;
  ASSERT_THAT(cluster.set_timers("patient"), succeeded());
  for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
  cluster.hide(kHolder, {kA, kB, kC}, 2min);
  ASSERT_TRUE(Maintainer(cluster.world, kWitness, {}).await());
  ASSERT_TRUE(cluster.start_all());
  EXPECT_EQ(cluster.view(kRival).timers, profile("patient"));
}

}  // namespace
}  // namespace tenure::sim
