// K805. An array fails while the hosts of a cold start wait to join.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(ColdStarts, AwaitNoSweepForAnArrayThatHasStalledMeanwhile) {
  Stage cluster;
  cluster.wait(1min);
  for (const HostNumber host : cluster.world.hosts_up()) cluster.world.boot(host)->stop();
  cluster.wait(1min);
  for (const HostNumber host : cluster.world.all_hosts()) cluster.world.start(host);
  cluster.wait(10s);
  cluster.stall({kC}, kForGood);
  ASSERT_TRUE(cluster.joins(kHolder));
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kA), 10s), granted());
}

}  // namespace
}  // namespace tenure::sim
