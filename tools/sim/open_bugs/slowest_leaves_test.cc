// A506. Each try to leave may take half of the time to the expiry, which a write can outlast.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(SlowestLeaves, EndWithinAFenceTime) {
  for (uint64_t seed = 1; seed <= 200 && !HasFailure(); ++seed) {
    Stage cluster({.seed = seed, .timers = kRareRenewals, .hostility = {.keeps_writes = true}});
    cluster.slow({kA, kB, kC}, {.latency = 6s, .jitter = 6s}, kForGood);
    cluster.wait(1min);
    cluster.world.boot(kHolder)->stop();
    cluster.wait(40s);
    EXPECT_FALSE(cluster.up(kHolder));
    EXPECT_EQ(cluster.resets(), 0);
  }
}

}  // namespace
}  // namespace tenure::sim
