// journal/bugs/T787.md

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

// The holder releases a guest and leaves, just after it has lost the disks for so long.
void leave_in_an_outage(LostStage& cluster, Duration outage) {
  cluster.run_guest(kHolder, "vm", "x");
  cluster.cut({kHolder}, {kA, kB, kC}, Cut::kErrors, outage);
  cluster.clients(kHolder).release("vm");
  cluster.wait(1s);
  Daemon& daemon = cluster.world.boot(kHolder)->daemon();
  bool has_left = false;
  daemon.process().run([&] { EXPECT_TRUE(daemon.leave([&] { has_left = true; })); });
  cluster.wait(2 * kFailover);
  EXPECT_TRUE(has_left);
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(LastReleases, AreSavedBeforeTheirHostLeaves) {
  for (Duration outage = 5s; outage < 25s; outage += 1900ms) {
    LostStage cluster;
    leave_in_an_outage(cluster, outage);
    EXPECT_EQ(cluster.names(kWitness), Names{}) << to_seconds(outage);
  }
}

TEST(LastReleases, ThatCannotBeSavedGetNoHostReset) {
  LostStage cluster;
  leave_in_an_outage(cluster, kForGood);
}

}  // namespace
}  // namespace tenure::sim
