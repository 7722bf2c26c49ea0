// R560. The one disk that was not restored shows a host that fell silent with all the others.

#include "sim/stories/lost_stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

TEST(RestoredGuests, AreNotKeptIfTheirHostLackedTheLastDiskOnlyAtTheEnd) {
  LostStage cluster;
  cluster.run_guest(kHolder, image_on(kA), "x");
  cluster.wait(1min);
  const std::array backup{cluster.contents(kA), cluster.contents(kB)};
  cluster.wait(1min);
  cluster.hide(kHolder, {kC});
  EXPECT_TRUE(cluster.release(kHolder, image_on(kA)));
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  for (const DiskNumber disk : {kA, kB}) cluster.swap_disk(disk, backup[disk]);
  cluster.wait(5s);
  if (!Maintainer(cluster.world, kWitness, {}).await()) return;
  EXPECT_TRUE(cluster.start_all());
  EXPECT_THAT(cluster.names(kRival), testing::IsEmpty());
}

}  // namespace
}  // namespace tenure::sim
