// A host dies with many writes queued in an array that serves hosts by turns. The stage fails a
// grant that comes while one of them can land.

#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

class Backlogs : public Stage {
 public:
  explicit Backlogs(uint32_t hosts = 2)
      : Stage({.hosts = hosts, .queue = disk::QueuePolicy::kFair}) {}

  // What the host's paths take, by its own account.
  void set_depth(HostNumber host, size_t depth) {
    world.boot(host)->daemon().connection(kB).set_queue_depth(depth);
  }
  void hold_images_for(size_t writes) {
    constexpr size_t kWritesOfAHolder = 4;
    for (int number = 0; images.size() < writes / kWritesOfAHolder; ++number) {
      const std::string name = fmt::format("vm-{}", number);
      if (judge::image_disk(name, 3) != kB) continue;
      ASSERT_THAT(acquire(kHolder, name), granted());
      images.push_back(name);
    }
  }
  void die_with_a_backlog() {
    slow({kB}, {.iops = 50, .charges_images = true}, 10min);
    stall({kB}, 55s, Traffic::kWrites);
    wait(3s);
    kill_host(kHolder);
  }
  void take_over() {
    std::vector<const Story::Call*> calls;
    calls.reserve(images.size());
    for (const std::string& image : images) calls.push_back(&ask(kRival, image, 5min));
    for (const Story::Call* call : calls) EXPECT_THAT(await(*call), granted());
    wait(10s);
  }

  std::vector<std::string> images;
};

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
