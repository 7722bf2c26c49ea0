// A host dies as every connection breaks, and no disk has lost anything.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// U20.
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

// S161.
TEST(BriefBreaks, OfEveryDiskDelayNoFailoverPastAMinute) {
  for (const Duration period : {3s, 4s, 5s, 10s, 17s, 30s, 35s}) {
    Stage cluster;
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    cluster.wait(1min);
    cluster.kill_host(kHolder);
    const Instant died = cluster.now();
    const Story::Call& call = cluster.ask(kRival, "vm", 5min);
    while (!cluster.world.run_until([&] { return call.result.has_value(); }, period)) {
      for (const DiskNumber disk : {kA, kB, kC}) cluster.crash_disk(disk, 1ms, 100ms);
    }
    EXPECT_TRUE(call.granted());
    EXPECT_LT(to_seconds(call.returned - died), 60) << to_seconds(period);
  }
}

}  // namespace
}  // namespace tenure::sim
