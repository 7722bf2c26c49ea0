// An array that holds a write back for longer than the cluster's `drain`, while it serves the rest.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// The stage fails it: the rival is granted the lease while a write of the dead host's can land.
TEST(HeldWrites, ATakeoverWaitsForAWriteThatTheArrayHoldsBack) {
  Stage cluster;
  const std::string image = image_on(kB);
  ASSERT_THAT(cluster.acquire(kHolder, image), granted());
  cluster.slow({kB}, {.holds_images = 2min}, 3s);
  cluster.wait(2s);
  cluster.kill_host(kHolder);

  EXPECT_THAT(cluster.acquire(kRival, image, 5min), granted());
  cluster.wait(2min);
}

}  // namespace
}  // namespace tenure::sim
