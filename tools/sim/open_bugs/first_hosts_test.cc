// journal/bugs/R242.md

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(EarlyRepairs, WaitForNoProbationThoughEveryPeerLacksTheSameDisk) {
  Stage cluster;
  cluster.kill_host(kWitness);
  for (const HostNumber host : {kHolder, kRival}) cluster.hide(host, {kC});
  cluster.wait(2min);
  cluster.world.start(kWitness);
  cluster.wait(100ms);
  cluster.swap_disk(kB, cluster.world.blank_disk());
  cluster.wait(kReconnect);
  EXPECT_TRUE(cluster.repair(kWitness, kB));
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
