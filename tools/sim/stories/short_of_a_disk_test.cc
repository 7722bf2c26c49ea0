// Hosts that have a sound majority, but only just, while something else goes wrong.

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

// Its peers' checks of A and B pass before those of C.
TEST(ShortOfADisk, AHostGetsItsIdBackThoughOneDiskIsSlowToDrain) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster({.seed = seed});
    cluster.wait(1min);
    cluster.cut({kHolder}, {kA}, Cut::kErrors, kForGood, Traffic::kWrites);
    cluster.slow({kC}, {.latency = 300ms}, kForGood);
    cluster.wait(40s);
    cluster.reboot(kHolder, {.host_id = cluster.id_of(kHolder)});
    EXPECT_TRUE(cluster.joins(kHolder, 1min));
  }
}

// The read asks A, and then waits long for another disk that it may ask.
TEST(ShortOfADisk, AReadThatHasWaitedLongSoonPassesOverAHungDisk) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster({.seed = seed});
    cluster.wait(1min);
    cluster.stall({kA}, kForGood);
    cluster.wait(40s);
    const Instant restarted = cluster.now();
    const Story::Call& call = cluster.ask(kRival, image_on(kB), 10min);
    cluster.upon(kRival, {Moment::kReadSent, 1}, [&] {
      for (const DiskNumber disk : {kB, kC}) cluster.crash_disk(disk, 0ms, 1s);
    });
    EXPECT_THAT(cluster.await(call), granted());
    EXPECT_LT(call.returned - restarted, kFailover + kRipe + 5s);
  }
}

// C lacks the last pulse of the host that stopped, and so is unshared until that host's verdict.
TEST(ShortOfADisk, AHostThatJoinsJustAfterARestoreRenewsOnThatDisk) {
  for (const bool leaves : {true, false}) {
    SCOPED_TRACE(leaves);
    Stage cluster({.hosts = 6});
    const Storage old = cluster.contents(kC);
    cluster.wait(40s);
    cluster.wait_for_renewal(kRival);
    if (leaves) {
      cluster.clients(kRival).shut_down([] {});
      cluster.wait(100ms);
    }
    cluster.kill_host(kRival);
    cluster.swap_disk(kC, old);
    cluster.wait(100ms);
    cluster.world.start(kRival);
    ASSERT_TRUE(cluster.joins(kRival));
    cluster.hide(kRival, {kB});
    cluster.wait(3min);
    EXPECT_EQ(cluster.resets(), 0);
  }
}

TEST(ShortOfADisk, AnIdWithABadDoorIsClaimed) {
  for (const Epoch door : {0, 1}) {
    SCOPED_TRACE(door);
    Stage cluster;
    cluster.wait(1min);
    const HostId id = cluster.id_of(kHolder).value();
    cluster.kill_host(kHolder);
    cluster.wait(1min);
    cluster.corrupt(kB, cluster.layout().door(id, door));
    cluster.kill_disk(kC);
    cluster.world.start(kHolder, {.host_id = id});
    EXPECT_TRUE(cluster.joins(kHolder, 2min));
  }
}

// The bad door may be all that shows a winner who has yet to write its record. The nonce does too.
TEST(ShortOfADisk, ABadDoorIsNotRewrittenIfALaterClaimMayHaveClosedIt) {
  Stage cluster;
  cluster.wait(1min);
  const HostId id = cluster.unused_id();
  const SectorNo nonce = cluster.layout().nonce(id);
  const SectorNo door = cluster.layout().door(id, 1);
  ExtentBuilder later(cluster_id(cluster), nonce);
  cluster.contents(kB).write(nonce, *later.begin_sector({3, 1}).finish().data);
  cluster.corrupt(kB, door);
  const Buffer bad = cluster.contents(kB).read(door, 1);
  cluster.kill_disk(kC);
  cluster.reboot(kHolder, {.host_id = id});
  EXPECT_FALSE(cluster.joins(kHolder, 3min));
  EXPECT_EQ(*cluster.contents(kB).read(door, 1), *bad);
}

// Nothing writes that sector again, and the write is given up only long after it was sent.
TEST(ShortOfADisk, AClaimsLostWriteDoesNotLeaveTheDiskDegraded) {
  Stage cluster;
  cluster.reboot(kHolder, {.host_id = cluster.unused_id()});
  cluster.upon(kHolder, {Moment::kWriteSent, 1},
               [&] { cluster.cut({kHolder}, {kC}, Cut::kLoseRequests, 50s, Traffic::kWrites); });
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.wait(75s);
  EXPECT_EQ(cluster.state_of(kC, kHolder), DiskState::kOk);
}

// The claim was acknowledged on connections that then broke, and its read waits for new ones.
TEST(ShortOfADisk, ARollCallOfBrokenConnectionsIsNotWaitedFor) {
  Stage cluster;
  cluster.wait(1min);
  const Story::Call& call = cluster.ask(kRival, "vm", 1min);
  cluster.upon(kRival, {Moment::kReadSent, 1}, [&] {
    for (const DiskNumber disk : cluster.world.all_disks()) cluster.crash_disk(disk, 0ms, 3s);
  });
  // The hosts must then check in.
  const Instant back = cluster.now() + 3s + 2 * kDefaultTimers.renew;
  EXPECT_THAT(cluster.await(call), granted());
  EXPECT_LT(to_seconds(call.returned - back), 1.5);
}

}  // namespace
}  // namespace tenure::sim
