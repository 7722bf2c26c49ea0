// What a host's last pulse shows of disks that lie.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// K109. The stage fails a grant that comes too soon after the holder's fence deadline.
TEST(LastPulses, CountThoughOnlySnapshotsMadeTheirMajority) {
  Stage cluster({.hosts = 4, .timers = kRareRenewals});
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait_for_renewal(kHolder);
  cluster.wait(kRareRenewals.renew - 500ms);
  for (const DiskNumber disk : {kA, kB})
    cluster.divert({kHolder}, disk, cluster.contents(disk), kForGood);
  cluster.wait_for_renewal(kHolder);
  cluster.wait(10ms);
  cluster.hide(kHolder, {kA, kB, kC});
  EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), granted());
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

// T601. The record that is written after the rollback shows nothing.
TEST(LastPulses, ShowARollbackThoughAGrantFollowsIt) {
  Stage cluster;
  for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
  cluster.wait(2min);
  cluster.wait_for_renewal(kHolder);
  cluster.wait(500ms);
  const Storage old = cluster.contents(kA);
  cluster.wait(700ms);
  cluster.roll_back_unseen(kA, old);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait(2s);
  EXPECT_EQ(cluster.state_of(kA, kHolder), DiskState::kStale);
}

}  // namespace
}  // namespace tenure::sim
