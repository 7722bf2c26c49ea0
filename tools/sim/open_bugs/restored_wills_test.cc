// T721. A maintenance leaves the newest wills only on the disk that was not restored.

#include "sim/stories/lost_stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

TEST(RestoredWills, AreBroughtUpToDateByAMaintenance) {
  LostStage cluster;
  const std::array copies{cluster.contents(kA), cluster.contents(kB)};
  cluster.run_guest(kHolder, "db", "x");
  cluster.wait(5s);
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.wait(5s);
  for (const DiskNumber disk : {kA, kB}) cluster.swap_disk(disk, copies[disk]);
  cluster.wait(1s);
  ASSERT_TRUE(Maintainer(cluster.world, kWitness, {}).await());

  cluster.kill_disk(kC);
  ASSERT_TRUE(cluster.start_all());
  EXPECT_THAT(cluster.names(kRival), testing::ElementsAre("db"));
}

}  // namespace
}  // namespace tenure::sim
