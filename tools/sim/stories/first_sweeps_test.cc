// T861. After a power loss, the disks are settled before any host has swept them.

#include "sim/stories/first_sweeps.h"

namespace tenure::sim {
namespace {

TEST(FirstSweeps, AreAwaitedWhereOnlyAFarDiskHasTheWill) {
  LostStage cluster;
  const HostId id = leave_the_will_only_on_a(cluster);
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
