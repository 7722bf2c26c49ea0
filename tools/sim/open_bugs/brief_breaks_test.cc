// U20. A host dies as every connection breaks, and no disk has lost anything.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(HonestTwins, OfAQuickRestoreGrantBeforeTheHolderCanHaveExpired) {
  Stage cluster({.hosts = 2});
  cluster.wait(1min);
  cluster.kill_host(kHolder);
  for (const DiskNumber disk : {kA, kB, kC}) cluster.crash_disk(disk, 1ms, 10ms);
  cluster.wait(10ms + kReconnect);
  const Instant asked = cluster.now();
  EXPECT_THAT(cluster.acquire(kRival, "vm"), granted());
  EXPECT_LT(cluster.now() - asked, 30s);
}

}  // namespace
}  // namespace tenure::sim
