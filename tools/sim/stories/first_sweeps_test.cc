// T861. After a power loss, the disks are settled before any host has swept them.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

TEST(FirstSweeps, AreAwaitedWhereOnlyAFarDiskHasTheWill) {
  LostStage cluster;
  const std::string stopped = image_on(kA);
  cluster.run_guest(kHolder, stopped, "x");
  cluster.wait(1min);
  const Storage backup = cluster.contents(kB);
  const HostId id = cluster.id_of(kHolder).value();
  const Storage missed = cluster.contents(kC);
  cluster.hide(kHolder, {kC}, 30s);
  ASSERT_TRUE(cluster.release(kHolder, stopped));
  cluster.run_guest(kHolder, image_on(kB), "y");
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.wait(1min);
  cluster.swap_disk(kB, backup);
  cluster.swap_disk(kC, missed);
  cluster.slow({kA}, {.latency = 300ms}, kForGood);
  cluster.world.start(kHolder, {.host_id = id});
  cluster.wait(6s);
  cluster.world.start(kWitness);
  ASSERT_TRUE(cluster.joins(kHolder));
  EXPECT_EQ(cluster.names(kHolder), Names{image_on(kB)});
  cluster.run_guest(kHolder, image_on(kC), "z");
  cluster.wait(2min);
  EXPECT_EQ(cluster.names(kHolder), Names{image_on(kB)});
}

}  // namespace
}  // namespace tenure::sim
