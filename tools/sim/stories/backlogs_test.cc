// A drain check outlasts the writes that a dead host has left queued.

#include "sim/stories/backlogs.h"

#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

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
