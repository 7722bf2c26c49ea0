// T122: a host that has no majority cannot say what it reaches, and the repair waits for its word.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(UrgentRepairs, SaveAHostThatHasLostASecondDisk) {
  Stage cluster;
  cluster.wait(2min);
  cluster.acquire(kHolder, image_on(kB));
  cluster.hide(kRival, {kA});
  cluster.wait(1min);
  cluster.swap_disk(kB, cluster.world.blank_disk());
  cluster.wait(5s);
  EXPECT_TRUE(cluster.repair(kWitness, kB));
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
