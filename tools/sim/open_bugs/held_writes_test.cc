// An array that holds a write back for longer than the cluster's `drain`, while it serves the rest.

#include "sim/stories/backlogs.h"

namespace tenure::sim {
namespace {

// The stage fails it: the rival is granted the lease while a write of the dead host's can land.
TEST(HeldWrites, ATakeoverWaitsForAWriteThatTheArrayHoldsBack) {
  const ExpectedBreach bug{"may still land"};
  Stage cluster;
  const std::string image = image_on(kB);
  ASSERT_THAT(cluster.acquire(kHolder, image), granted());
  cluster.slow({kB}, {.holds_images = 2min}, 3s);
  cluster.wait(2s);
  cluster.kill_host(kHolder);

  EXPECT_THAT(cluster.acquire(kRival, image, 5min), granted());
  cluster.wait(2min);
}

// W20. The holder's connections take more than anybody can see, or has declared.
TEST(HeldWrites, ACheckOutlastsABacklogOnConnectionsThatOnlyImagesUse) {
  const ExpectedBreach bug{"may still land"};
  Backlogs cluster;
  cluster.hold_images_for(1024);
  cluster.die_with_a_backlog();
  cluster.take_over();
}

}  // namespace
}  // namespace tenure::sim
