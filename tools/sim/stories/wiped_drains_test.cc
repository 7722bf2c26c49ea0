// Several hosts post their drain checks at once, and each post wipes out the one before.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

class BystanderThatLacksADisk : public testing::TestWithParam<uint64_t> {};

// Every watcher then checks that disk, and posts it alone.
TEST_P(BystanderThatLacksADisk, DelaysNoFailover) {
  Stage cluster({.seed = GetParam(), .hosts = 24});
  cluster.hide(kWitness, {kA});
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kB), 1min), granted());
  cluster.wait_for_renewal(kHolder);
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), kFailover), granted());
}

INSTANTIATE_TEST_SUITE_P(Seeds, BystanderThatLacksADisk, testing::Range<uint64_t>(1, 25));

}  // namespace
}  // namespace tenure::sim
