// A drain check outlasts the writes that a dead host has left queued.

#include "sim/stories/backlogs.h"

#include "protocol/layout/notices.h"
#include "protocol/roster/board.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

// The host has two iSCSI sessions, and one of NFS 4.1.
TEST(Drains, AFailoverTakesAboutAMinuteThoughAHostHasAnNfsSession) {
  Backlogs cluster(1280);
  cluster.set_depth(kHolder, 2 * 113 + 1024);
  const std::string image = image_on(kB);
  ASSERT_THAT(cluster.acquire(kHolder, image), granted());
  cluster.slow({kB}, {.latency = 600ms}, 10min);
  cluster.wait(10s);
  cluster.kill_host(kHolder);
  const Instant died = cluster.now();

  ASSERT_THAT(cluster.acquire(kRival, image, 5min), granted());
  EXPECT_LE((cluster.now() - died) / 1s, 65);
}

TEST(Drains, ACheckOutlastsAHostsBacklogOnAnArrayThatServesHostsByTurns) {
  Backlogs cluster;
  cluster.hold_images_for(256);
  cluster.die_with_a_backlog();
  cluster.take_over();
}

TEST(Drains, ACheckOutlastsTheBacklogOfAHostWithLongerQueues) {
  Backlogs cluster(1024);
  cluster.set_depth(kHolder, 1024);
  cluster.set_depth(kRival, 256);
  cluster.hold_images_for(1024);
  cluster.die_with_a_backlog();
  cluster.take_over();
}

TEST(Drains, SoItDoesIfTheyGrewAfterTheLastRenewal) {
  Backlogs cluster(1024);
  cluster.hold_images_for(1024);
  cluster.wait_for_renewal(kHolder);
  cluster.set_depth(kHolder, 1024);
  cluster.die_with_a_backlog();
  cluster.take_over();
}

TEST(Drains, SoItDoesIfTheRivalsDaemonHasRestarted) {
  Backlogs cluster(1024);
  cluster.hold_images_for(1024);
  cluster.kill_daemon(kRival, 100ms);
  cluster.wait(15s);
  cluster.die_with_a_backlog();
  cluster.take_over();
}

TEST(Drains, SoDoesTheCheckOfAMaintenance) {
  Backlogs cluster(1024);
  cluster.hold_images_for(1024);
  cluster.kill_host(kHolder);
  cluster.kill_host(kRival);
  const auto maintain = [&] {
    const Instant began = cluster.now();
    EXPECT_TRUE(Maintainer(cluster.world, kRival, {.queue_bound = 256}).await());
    return cluster.now() - began;
  };
  constexpr int kRate = 50;
  cluster.slow({kB}, {.iops = kRate}, kForGood);
  const auto with_the_old_bound = maintain();
  EXPECT_GT(to_seconds(with_the_old_bound - maintain()), 2 * (1024 - 300) / kRate) << "two checks";
}

// W30. No host can drain disk C, so the ID's holder keeps a filter that covers every lease.
TEST(Drains, SoItDoesIfTheHolderHasInheritedAFullFilter) {
  Backlogs cluster(1024, 5);
  cluster.kill_host(kHolder);
  cluster.kill_host(kRival);
  ASSERT_TRUE(Maintainer(cluster.world, kRival, {.without = DiskSet().set(kC)}).await());
  cluster.world.start(kHolder, {.host_id = 1});
  ASSERT_TRUE(cluster.joins(kHolder));
  ASSERT_TRUE(cluster.start_all());
  cluster.set_depth(kHolder, 1024);
  cluster.hold_images_for(1024);
  cluster.die_with_a_backlog();
  cluster.take_over();
}

// W30, W31. The holder's writes may be queued in the array that was left out.
TEST(Drains, AMaintenanceKeepsTheBoundWithTheDutyToDrain) {
  Backlogs cluster(1024);
  cluster.hold_images_for(4);
  cluster.kill_host(kHolder);
  cluster.kill_host(kRival);
  const auto maintain = [&](MaintenanceOptions options) {
    Maintainer run(cluster.world, kRival, std::move(options));
    run.await();
    return run.result().value();
  };
  const DiskSet without = DiskSet().set(kB);
  EXPECT_FALSE(maintain({.queue_bound = 256, .without = without}));
  EXPECT_EQ(maintain({.without = without}).value().cluster.queue_bound, 1024);
  EXPECT_FALSE(maintain({.queue_bound = 256}));
  EXPECT_EQ(maintain({}).value().cluster.queue_bound, 1024);
}

// W31. The record was on A, which forgets it, and on C, which the rival cannot reach.
TEST(Drains, ACheckOutlastsTheBacklogOfAHostWhoseRecordIsLost) {
  Backlogs cluster(1024, 3, kRareRenewals);
  cluster.wait(2min);
  const Storage old_a = cluster.contents(kA);
  const Range record{cluster.layout().record(*cluster.id_of(kHolder))};
  cluster.kill_host(kRival);
  cluster.fail_sectors({kHolder}, {kB}, record, kForGood);
  cluster.set_depth(kHolder, 1024);
  {
    const NoRipening no_ripening(cluster.world);
    cluster.hold_images_for(1024);
  }
  cluster.wait(5s);
  cluster.slow({kB}, {.iops = 50, .charges_images = true}, 10min);
  cluster.stall({kB}, 55s, Traffic::kWrites);
  cluster.wait(3s);
  cluster.kill_host(kHolder);
  cluster.swap_disk(kA, old_a);
  cluster.hide(kRival, {kC});
  cluster.world.start(kRival);
  ASSERT_TRUE(cluster.joins(kRival));
  cluster.take_over();
}

// T127.
TEST(Marks, AreReadBeforeTheyAreFirstWritten) {
  Stage cluster;
  const Cluster formatted = *cluster.world.boot(kHolder)->daemon().node().vitals().cluster;
  const Storage old_c = cluster.contents(kC);
  cluster.wait(2min);
  cluster.swap_disk(kC, old_c);
  cluster.wait(3s);
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);

  Runtime& runtime = cluster.world.start_tool(kHolder);
  tenure::Disks disks(runtime.scheduler(), runtime.disks());
  disks.expect(formatted);
  Board board(disks, [](HostId) {});
  runtime.process().run([&] { board.post(Marks{.summons = 7}); });
  cluster.wait(5s);
  runtime.kill();
  const Buffer sector = cluster.contents(kA).read(cluster.layout().marks(), 1);
  EXPECT_EQ(decode_marks(sector_at(*sector, 0)).summons, 7);
  EXPECT_TRUE(decode_marks(sector_at(*sector, 0)).stale(kC));
}

// T127. No daemon is left that knows the marks.
TEST(Drains, DaemonsWithLongQueuesResumeWithoutWipingTheMarks) {
  for (const bool reads_fail : {false, true}) {
    Backlogs cluster(1024);
    const Storage old_c = cluster.contents(kC);
    for (const HostNumber host : {kHolder, kRival}) {
      cluster.set_depth(host, 1024);
      ASSERT_THAT(cluster.acquire(host, fmt::format("vm-{}", host)), granted());
    }
    cluster.wait(2min);
    cluster.swap_disk(kC, old_c);
    cluster.wait(3s);
    ASSERT_EQ(cluster.state_of(kC, kRival), DiskState::kStale);

    const Range marks{cluster.layout().marks()};
    for (const HostNumber host : {kHolder, kRival}) {
      cluster.kill_daemon(host, 100ms);
      if (reads_fail) cluster.fail_sectors({host}, {kA}, marks, 1s, Traffic::kAll);
    }
    const auto is_wiped = [&] {
      return !decode_marks(sector_at(*cluster.contents(kA).read(marks.first, 1), 0)).stale(kC);
    };
    // A daemon that has read them meanwhile soon puts them back.
    ASSERT_FALSE(cluster.world.run_until(is_wiped, 10s, 50us)) << reads_fail;
    EXPECT_EQ(cluster.state_of(kC, kRival), DiskState::kStale);
  }
}

}  // namespace
}  // namespace tenure::sim
