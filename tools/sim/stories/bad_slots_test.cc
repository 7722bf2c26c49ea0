// One bad slot in a dead host's ring puts its verdict off, and no more.

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

// H39.
TEST(BadSlots, KeepNoHostFromItsIdWhileTwoOfFiveDisksAreLost) {
  Stage cluster({.disks = 5});
  cluster.wait(2min);
  const HostId id = *cluster.id_of(kHolder);
  cluster.kill_host(kHolder);
  cluster.wait(1s);
  cluster.corrupt(kC, cluster.layout().pulse(id, Layout::kPulseSlots - 1));
  for (const DiskNumber disk : {kA, kB}) cluster.kill_disk(disk);
  cluster.world.start(kHolder, {.host_id = id});
  EXPECT_TRUE(cluster.joins(kHolder));
}

TEST(BadSlots, LetLeasesMoveWithinAMinuteWhileADiskIsLost) {
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    SCOPED_TRACE(slot);
    Stage cluster({.hostility = kHostile});
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
    cluster.wait(2min);
    const SectorNo bad = slot_of(cluster, kHolder, slot);
    cluster.kill_disk(kA);
    cluster.kill_host(kHolder);
    cluster.wait(10ms);
    cluster.corrupt(kB, bad);

    const Duration limit = kFailover + kDefaultTimers.cover();
    EXPECT_THAT(cluster.acquire(kRival, image_on(kC), limit), granted());
  }
}

// L31.
TEST(BadSlots, KeepNoNewDiskFromVoting) {
  Stage cluster;
  cluster.wait(2min);
  const HostId id = *cluster.id_of(kHolder);
  cluster.swap_disk(kA, cluster.world.blank_disk());
  cluster.wait(1s);
  cluster.kill_host(kHolder);
  cluster.wait(1s);
  cluster.corrupt(kB, cluster.layout().pulse(id, 0));
  ASSERT_TRUE(cluster.repair(kRival, kA, true));
  cluster.wait(10min);

  EXPECT_EQ(cluster.state_of(kA, kRival), DiskState::kOk);
}

// The rival shares only B with the holder, and cannot read one slot there. The holder's last pulse
// comes after a gap, and it then runs on until it is reset.
void expect_a_reset_before_the_grant(Duration gap) {
  for (const size_t slot : {0, 1}) {
    SCOPED_TRACE(slot);
    Stage cluster({.hosts = 2, .hostility = kHostile});
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
    cluster.wait(2min);
    cluster.hide(kHolder, {kC});
    cluster.hide(kRival, {kA});
    cluster.fail_sectors({kRival}, {kB}, {slot_of(cluster, kHolder, slot)}, kForGood,
                         Traffic::kAll);
    const Story::Call& call = cluster.ask(kRival, image_on(kB), 5min);
    cluster.wait(1min);
    cluster.wait_for_renewal(kHolder);
    cluster.freeze(kHolder, Part::kDaemon, gap);
    cluster.wait_for_renewal(kHolder);
    cluster.hide(kHolder, {kA, kB});

    ASSERT_THAT(cluster.await(call), granted());
    EXPECT_LT(cluster.reset_at(kHolder).value_or(kForever), call.returned);
  }
}

TEST(BadSlots, MayHideTheLastPulse) {
  expect_a_reset_before_the_grant(kDefaultTimers.cover() - 100ms);
}

TEST(BadSlots, CannotHideALateOne) { expect_a_reset_before_the_grant(30s); }

}  // namespace
}  // namespace tenure::sim
