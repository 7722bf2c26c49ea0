// L31. A dead host's ring is whole on only one disk, so it never has its verdict.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(UnjudgedHosts, KeepNoNewDiskFromVoting) {
  Stage cluster;
  cluster.wait(2min);
  const HostId id = *cluster.id_of(kHolder);
  cluster.swap_disk(kA, cluster.world.blank_disk());
  cluster.wait(1s);
  cluster.kill_host(kHolder);
  cluster.wait(1s);
  cluster.corrupt(kB, cluster.layout().pulse(id, 0));
  ASSERT_TRUE(cluster.repair(kRival, kA, true));
  cluster.wait(10min);

  EXPECT_EQ(cluster.state_of(kA, kRival), DiskState::kOk);
}

}  // namespace
}  // namespace tenure::sim
