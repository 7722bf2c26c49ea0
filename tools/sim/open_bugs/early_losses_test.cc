// journal/bugs/R449.md

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(EarlyLosses, OfADiskBeforeTheFirstSweepHoldUpNoGrant) {
  Stage cluster;
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
  cluster.reboot(kHolder, {.host_id = 1});
  ASSERT_TRUE(cluster.joins(kHolder));
  ASSERT_TRUE(cluster.start_all());
  cluster.hide(kHolder, {kC});
  EXPECT_THAT(cluster.acquire(kHolder, "vm"), granted());
}

}  // namespace
}  // namespace tenure::sim
