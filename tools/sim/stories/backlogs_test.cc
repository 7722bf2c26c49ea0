// A drain check outlasts the writes that a dead host has left queued.

#include "sim/stories/backlogs.h"

#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

// The host has two iSCSI sessions, and one of NFS 4.1.
TEST(Drains, AFailoverTakesAboutAMinuteThoughAHostHasAnNfsSession) {
  Backlogs cluster;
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

// The holder says nothing of its queues, as one of 0.2.0 does.
TEST(Drains, ACheckOutlastsAsManyWritesAsItsOwnHostCouldLeave) {
  Backlogs cluster;
  cluster.set_depth(kRival, 1024);
  cluster.hold_images_for(1024);
  cluster.die_with_a_backlog();
  cluster.take_over();
}

TEST(Drains, ACheckOutlastsTheBacklogOfAHostWithLongerQueues) {
  Backlogs cluster;
  cluster.set_depth(kHolder, 1024);
  cluster.set_depth(kRival, 256);
  cluster.hold_images_for(1024);
  cluster.die_with_a_backlog();
  cluster.take_over();
}

TEST(Drains, SoItDoesIfTheyGrewAfterTheLastGrant) {
  Backlogs cluster;
  cluster.hold_images_for(1024);
  cluster.wait(1s);
  cluster.set_depth(kHolder, 1024);
  cluster.wait(11s);
  cluster.die_with_a_backlog();
  cluster.take_over();
}

// The new daemon finds no depth, as if it could not open that disk.
TEST(Drains, SoItDoesIfTheHoldersDaemonHasRestarted) {
  Backlogs cluster;
  cluster.set_depth(kHolder, 1024);
  cluster.hold_images_for(1024);
  cluster.kill_daemon(kHolder, 100ms);
  cluster.wait(15s);
  cluster.die_with_a_backlog();
  cluster.take_over();
}

TEST(Drains, SoDoesTheCheckOfAMaintenance) {
  Backlogs cluster;
  cluster.set_depth(kHolder, 1024);
  cluster.hold_images_for(1024);
  cluster.kill_host(kHolder);
  cluster.kill_host(kRival);
  const auto maintain = [&] {
    const Instant began = cluster.now();
    EXPECT_TRUE(Maintainer(cluster.world, kRival, {}).await());
    return cluster.now() - began;
  };
  constexpr int kRate = 50;
  cluster.slow({kB}, {.iops = kRate}, kForGood);
  const auto with_the_record = maintain();
  EXPECT_GT(to_seconds(with_the_record - maintain()), 2 * (1024 - 300) / kRate) << "two checks";
}

}  // namespace
}  // namespace tenure::sim
