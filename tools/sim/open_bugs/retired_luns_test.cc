// R521. With no WWIDs, retired LUNs that return at the same addresses pass for a restore.

#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

TEST(RetiredLuns, GetNoMaintenanceThoughTheyHaveNoWwids) {
  Stage cluster({.hostility = {.names_luns = false}});
  const std::array retired{cluster.contents(kA), cluster.contents(kB)};
  for (const DiskNumber disk : {kA, kB}) {
    cluster.swap_disk(disk, cluster.world.blank_disk());
    cluster.wait(5s);
    ASSERT_TRUE(cluster.repair(kRival, disk, true));
    cluster.wait(2min);
  }
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  for (const DiskNumber disk : {kA, kB}) cluster.divert({kWitness}, disk, retired[disk], kForGood);
  cluster.wait(5s);
  EXPECT_FALSE(Maintainer(cluster.world, kWitness, {}).await());
}

}  // namespace
}  // namespace tenure::sim
