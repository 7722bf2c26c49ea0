// F1. A host that joins just after a restore can renew on that disk while it is stale.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(RestoredJoins, RenewOnThatDiskWithAnySeed) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    Stage cluster({.seed = seed, .hosts = 6});
    const Storage old = cluster.contents(kC);
    cluster.wait(40s);
    cluster.wait_for_renewal(kRival);
    cluster.kill_host(kRival);
    cluster.swap_disk(kC, old);
    cluster.wait(100ms);
    cluster.world.start(kRival);
    ASSERT_TRUE(cluster.joins(kRival));
    cluster.hide(kRival, {kB});
    cluster.wait(3min);
    EXPECT_EQ(cluster.resets(), 0) << seed;
  }
}

}  // namespace
}  // namespace tenure::sim
