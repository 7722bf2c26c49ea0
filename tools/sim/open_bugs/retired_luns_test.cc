// R561. With no WWIDs, retired LUNs that go back to a backup, and return at the same addresses,
// pass for the new ones.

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

// T943. The daemon that repairs each disk has never seen it whole.
TEST(RetiredLuns, AreNotSuspectedOfDisksThatANewDaemonRepairedInPlace) {
  Stage cluster({.hostility = {.names_luns = false}});
  const std::array backup{cluster.contents(kA), cluster.contents(kB)};
  for (const DiskNumber disk : {kA, kB}) {
    cluster.swap_disk(disk, cluster.world.blank_disk());
    cluster.reboot(kRival, {});
    cluster.wait(2min);
    ASSERT_TRUE(cluster.repair(kRival, disk, true));
    cluster.wait(2min);
  }
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  for (const DiskNumber disk : {kA, kB}) cluster.swap_disk(disk, backup[disk]);
  cluster.wait(5s);
  EXPECT_TRUE(Maintainer(cluster.world, kWitness, {}).await());
}

}  // namespace
}  // namespace tenure::sim
