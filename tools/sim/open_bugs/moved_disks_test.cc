// L25: where a cluster allows disks with no WWID, a copy of one passes for that disk.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// The image stays on the old array, which no drain check reaches any more.
TEST(MovedDisks, PassNoDrainCheckForTheOldArray) {
  Stage cluster;
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.swap_disk(kC, cluster.contents(kC));
  cluster.world.array(kC).relink();
  cluster.wait(2min);
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 5min), testing::Not(granted()));
}

}  // namespace
}  // namespace tenure::sim
