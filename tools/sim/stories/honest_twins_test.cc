// For each story in open_bugs/lying_disks_test.cc, a run in which no disk lies. The rival reads the
// same, and a promise says that it must be granted the lease. See journal/bugs/G6b.md.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// F5. The holder and B die.
TEST(HonestTwins, OfASplitTakeOverOnTime) {
  Stage cluster;
  cluster.kill_host(kWitness);
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kB});
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  cluster.kill_host(kHolder);
  cluster.kill_disk(kB);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), kFailover + kDefaultTimers.expiry), granted());
}

// A4 and F8. The arrays restart, and every other host loses power.
TEST(HonestTwins, OfAHostOnSnapshotsGoOnAlone) {
  Stage cluster;
  cluster.wait(2min);
  for (const HostNumber host : {kHolder, kWitness}) cluster.kill_host(host);
  for (const DiskNumber disk : {kA, kB, kC}) cluster.crash_disk(disk, 1ms, 10ms);
  cluster.wait(500ms);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), granted());
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
