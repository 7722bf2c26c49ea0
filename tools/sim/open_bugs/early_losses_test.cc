// journal/bugs/R449.md

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(EarlyLosses, OfADiskBeforeTheFirstSweepHoldUpNoGrant) {
  // About two draws in three show it.
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Stage cluster({.seed = seed});
    for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
    cluster.reboot(kHolder, {.host_id = 1});
    ASSERT_TRUE(cluster.joins(kHolder));
    ASSERT_TRUE(cluster.start_all());
    cluster.hide(kHolder, {kC});
    EXPECT_THAT(cluster.acquire(kHolder, "vm"), granted()) << seed;
  }
}

}  // namespace
}  // namespace tenure::sim
