// A takeover waits for the old holder's writes, on arrays that hide them as well as they may.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// As a proxy does, or an array that has filled its write cache.
TEST(Drains, AnArrayThatServesReadsAndHoldsWritesHasNotDrained) {
  Stage cluster;
  const std::string image = image_on(kB);
  ASSERT_THAT(cluster.acquire(kHolder, image), granted());
  const Instant writes_resume = cluster.now() + 2min;
  cluster.stall({kB}, 2min, Traffic::kWrites);
  cluster.wait(2s);
  cluster.kill_host(kHolder);

  EXPECT_THAT(cluster.acquire(kRival, image, 3min), granted());
  EXPECT_GE(cluster.now(), writes_resume + kQuickestDrain);
  cluster.wait(5s);
}

// Nothing here lingers on purpose, and nothing is helped. A request waits 1 s on average, so among
// this many writes some are overtaken for 4 s or more.
TEST(Drains, ACheckOutlastsWritesThatAreUnluckyInALongQueue) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster({.seed = seed, .queue = disk::QueuePolicy::kRandom});
    std::vector<std::string> images;
    for (int number = 0; images.size() < 30; ++number) {
      const std::string name = fmt::format("vm-{}", number);
      if (judge::image_disk(name, 3) != kB) continue;
      ASSERT_THAT(cluster.acquire(kHolder, name), granted());
      images.push_back(name);
    }
    cluster.slow({kB}, {.iops = 1000, .crowd = 1000}, 10min);
    cluster.wait(5s);

    std::vector<const Story::Call*> calls;
    for (const std::string& image : images) {
      cluster.clients(kHolder).crash_holder(image);
      calls.push_back(&cluster.ask(kRival, image, 5min));
    }
    for (const Story::Call* call : calls) EXPECT_THAT(cluster.await(*call), granted());
    cluster.wait(10s);
  }
}

// The array works for 40 ms in every 1.84 s, so it needs 92 s to work for `drain`. A check that
// gives way sends its rounds seconds apart, and each of them meets a stall.
TEST(Drains, ACheckThatRestsBetweenItsRoundsCountsNoStall) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Stage cluster({.seed = seed});
    const std::string image = image_on(kB);
    ASSERT_THAT(cluster.acquire(kHolder, image), granted());
    cluster.wait_for_renewal(kHolder);
    cluster.kill_host(kHolder);
    const Story::Call& call = cluster.ask(kRival, image, 10min);
    for (int burst = 0; burst < 70; ++burst) {
      cluster.stall({kB}, 1800ms);
      cluster.wait(1840ms);
    }
    EXPECT_FALSE(call.granted()) << seed;
    EXPECT_THAT(cluster.await(call), granted());
  }
}

}  // namespace
}  // namespace tenure::sim
