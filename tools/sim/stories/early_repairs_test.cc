// A host that has just started is asked to repair a disk that its peers need.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// R223. Neither peer can renew without B, so neither can end the witness's probation.
TEST(EarlyRepairs, WaitForNoProbation) {
  Stage cluster;
  cluster.kill_host(kWitness);
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kA});
  cluster.wait(2min);
  cluster.world.start(kWitness);
  cluster.wait(100ms);
  cluster.swap_disk(kB, cluster.world.blank_disk());
  const Instant lost = cluster.now();
  cluster.wait(kReconnect);
  EXPECT_TRUE(cluster.repair(kWitness, kB));
  EXPECT_LT(cluster.now() - lost, 10s);
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

// The rival's word on A says nothing of C, which has forgotten the holder's grant.
TEST(EarlyRepairs, NeedAWordOnMostDisks) {
  Stage cluster({.hostility = kHostile});
  cluster.kill_host(kWitness);
  cluster.hide(kHolder, {kA});
  cluster.hide(kRival, {kC});
  cluster.wait(2min);
  const Storage old_b = cluster.contents(kB);
  const Storage old_c = cluster.contents(kC);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.hide(kHolder, {kB, kC});
  cluster.freeze(kRival, Part::kDaemon, 300ms);
  cluster.swap_disk(kB, old_b);
  cluster.swap_disk(kC, old_c);
  cluster.wait(20ms);
  cluster.world.start(kWitness);
  cluster.wait(100ms);
  cluster.swap_disk(kB, cluster.world.blank_disk());
  cluster.wait(kReconnect);
  cluster.clients(kWitness).repair_disk(kB, [](auto) {}, false);
  EXPECT_FALSE(cluster.joins(kWitness, 30s));
}

}  // namespace
}  // namespace tenure::sim
