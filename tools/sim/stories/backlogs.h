#pragma once

// A host dies with many writes queued in an array that serves hosts by turns. The stage fails a
// grant that comes while one of them can land.

#include "sim/stories/stage.h"

namespace tenure::sim {

class Backlogs : public Stage {
 public:
  explicit Backlogs(uint32_t bound = kLeastQueueBound, uint32_t disks = 3,
                    Timers timers = kDefaultTimers)
      : Stage({.hosts = 2,
               .disks = disks,
               .timers = timers,
               .queue = disk::QueuePolicy::kFair,
               .queue_bound = bound}) {}

  // What the host's paths take, by its own account.
  void set_depth(HostNumber host, size_t depth) {
    world.boot(host)->daemon().connection(kB).set_queue_depth(depth);
  }
  void hold_images_for(size_t writes) {
    constexpr size_t kWritesOfAHolder = 4;
    for (int number = 0; images.size() < writes / kWritesOfAHolder; ++number) {
      const std::string name = fmt::format("vm-{}", number);
      if (judge::image_disk(name, world.setup().disks) != kB) continue;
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

}  // namespace tenure::sim
