#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim {

// A host dies with that many `writes` queued in an array that serves hosts by turns. The rival's
// own paths take `depth` requests. The stage fails a grant that comes while a write can land.
inline void take_over_behind_a_backlog(size_t writes, size_t depth) {
  constexpr size_t kWritesOfAHolder = 4;
  Stage cluster({.hosts = 2, .queue = disk::QueuePolicy::kFair});
  cluster.world.boot(kRival)->daemon().connection(kB).set_queue_depth(depth);
  std::vector<std::string> images;
  for (int number = 0; images.size() < writes / kWritesOfAHolder; ++number) {
    const std::string name = fmt::format("vm-{}", number);
    if (judge::image_disk(name, 3) != kB) continue;
    ASSERT_THAT(cluster.acquire(kHolder, name), granted());
    images.push_back(name);
  }
  cluster.slow({kB}, {.iops = 50, .charges_images = true}, 10min);
  cluster.stall({kB}, 55s, Traffic::kWrites);
  cluster.wait(3s);
  cluster.kill_host(kHolder);

  std::vector<const Story::Call*> calls;
  calls.reserve(images.size());
  for (const std::string& image : images) calls.push_back(&cluster.ask(kRival, image, 5min));
  for (const Story::Call* call : calls) EXPECT_THAT(cluster.await(*call), granted());
  cluster.wait(10s);
}

}  // namespace tenure::sim
