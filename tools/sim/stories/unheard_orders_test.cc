// R323. Nobody knows yet that the operator's host has lost the array on which they listen.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(UnheardOrders, AreObeyedJustAfterTheirGiverLosesTheQuickestArray) {
  for (Duration phase = 0s; phase < 10s && !HasFailure(); phase += 300ms) {
    Stage cluster({.hosts = 80});
    cluster.slow({kA, kB}, {.latency = 20ms}, kForGood);
    cluster.wait(1min + phase);
    cluster.cut({kWitness}, {kC}, Cut::kLoseRequests, kForGood, Traffic::kWrites);
    cluster.clients(kWitness).fence(cluster.world.boot(kHolder)->options().name, [](auto) {});
    cluster.wait(1min);
    EXPECT_TRUE(cluster.reset_at(kHolder));
  }
}

}  // namespace
}  // namespace tenure::sim
