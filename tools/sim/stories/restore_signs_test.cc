// K251 to K257. Every disk loses a grant, and its holder is cut off. The stage fails any grant that
// overlaps another, or comes while an old write can land.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::Not;

class RestoreSigns : public testing::Test {
 protected:
  // The witness is left to start later.
  void SetUp() override {
    cluster.kill_host(kWitness);
    cluster.wait(2min);
  }
  // They have the rival's last pulse, so it will find none of its own writes lost.
  void copy_the_disks() {
    cluster.wait_for_renewal(kRival);
    cluster.wait(50ms);
    for (const DiskNumber disk : all) copies_.push_back(cluster.contents(disk));
  }
  void grant() {
    ASSERT_THAT(cluster.acquire(kHolder, vm), granted());
    cluster.wait(5ms);  // No write of its record is still in flight.
  }
  void restore(DiskNumber disk, Duration offline) {
    cluster.begin_doubt(disk);
    cluster.crash_disk(disk, 1ms, offline);
    cluster.contents(disk) = copies_[disk];
  }
  void restore_all(Duration offline) {
    for (const DiskNumber disk : all) restore(disk, offline);
    cluster.wait(offline + kReconnect);
  }
  void roll_back_all() {
    for (const DiskNumber disk : all) cluster.roll_back_unseen(disk, copies_[disk]);
  }
  void lose_the_grant() {
    copy_the_disks();
    grant();
    cluster.hide(kHolder, all);
    restore_all(8s);
  }
  // The image's array goes on serving reads.
  void lose_the_grant_and_hold_writes() {
    lose_the_grant();
    cluster.stall({kC}, 3min, Traffic::kWrites);
  }
  void expect_a_grant_after_the_reset(HostNumber host) {
    EXPECT_THAT(cluster.acquire(host, vm, 2min), granted());
    EXPECT_TRUE(cluster.reset_at(kHolder));
  }
  void expect_a_grant_after_the_drain(HostNumber host) {
    EXPECT_THAT(cluster.acquire(host, vm, 1min), Not(granted()));
    EXPECT_THAT(cluster.acquire(host, image_on(kA), 5s), granted());
    EXPECT_THAT(cluster.acquire(host, vm, 5min), granted());
  }

  Stage cluster{{.hostility = kHostile}};
  const Disks all{kA, kB, kC};
  const std::string vm = image_on(kC);

 private:
  std::vector<Storage> copies_;
};

// The witness is back first, so the disks do not look old.
TEST_F(RestoreSigns, IncludeAnOutageThatBreaksNoConnectionUntilItEnds) {
  cluster.world.start(kWitness);
  cluster.wait(1min);
  copy_the_disks();
  grant();
  cluster.hide(kHolder, all);
  cluster.hide(kWitness, all, 8s);
  cluster.hide(kRival, all, 10s);
  cluster.wait(8s - 5ms);
  restore_all(10ms);
  expect_a_grant_after_the_reset(kRival);
}

// The first is back before the others, and has been audited by the time they have connected.
TEST_F(RestoreSigns, IncludeDisksThatReturnOneByOne) {
  copy_the_disks();
  grant();
  cluster.hide(kHolder, all);
  for (const DiskNumber disk : all) restore(disk, 8s + disk * 400ms);
  cluster.slow(all, {.latency = 500ms}, 15s);
  const auto trusts_a_disk = [&] {
    return std::ranges::any_of(cluster.world.boot(kRival)->daemon().node().vitals().disks,
                               [](const auto& disk) { return disk.status.is_usable(); });
  };
  cluster.wait(1s);
  EXPECT_FALSE(cluster.world.run_until(trusts_a_disk, 30s));
  expect_a_grant_after_the_reset(kRival);
}

// The newcomer vouches for A, which makes a majority with C.
TEST_F(RestoreSigns, IncludeADiskThatHasYetToReturn) {
  cluster.hide(kHolder, {kC});
  cluster.wait(1min);
  copy_the_disks();
  grant();
  cluster.hide(kHolder, all);
  cluster.hide(kRival, {kB});
  for (const DiskNumber disk : {kA, kB}) restore(disk, 8s);
  cluster.wait(8s + kReconnect);
  cluster.world.start(kWitness);
  expect_a_grant_after_the_reset(kRival);
}

TEST_F(RestoreSigns, IncludeAnOutageThatTheDaemonMissed) {
  copy_the_disks();
  grant();
  cluster.kill_daemon(kRival, 9s);
  cluster.hide(kHolder, all);
  restore_all(8s);
  cluster.wait(2s);
  expect_a_grant_after_the_reset(kRival);
}

TEST_F(RestoreSigns, AreNotUndoneByANewcomer) {
  lose_the_grant();
  cluster.world.start(kWitness);
  expect_a_grant_after_the_reset(kRival);
}

// No connection breaks. The witness finds its own pulses lost, and cannot yet tell the rival.
TEST_F(RestoreSigns, AreNotUndoneByAPeerThatHasSeenNone) {
  cluster.world.start(kWitness);
  cluster.wait(1min);
  copy_the_disks();
  cluster.freeze(kRival, Part::kDaemon, 2s);
  cluster.wait(1900ms);
  grant();
  cluster.hide(kHolder, all);
  cluster.fail_sectors({kWitness}, all, {cluster.layout().marks()}, 20s);
  roll_back_all();
  cluster.wait(2s);
  cluster.stall({kC}, 3min, Traffic::kWrites);
  EXPECT_THAT(cluster.acquire(kWitness, vm, 2min), Not(granted()));
  EXPECT_THAT(cluster.acquire(kWitness, vm, 5min), granted());
}

// T724. The copies show only the rival, which leaves before any disk has taken its marks.
TEST_F(RestoreSigns, AreNotUndoneByAHostThatLeaves) {
  cluster.kill_host(kHolder);
  cluster.wait(2min);
  copy_the_disks();
  cluster.world.start(kHolder);
  cluster.wait(10s);
  grant();
  cluster.hide(kHolder, all);
  cluster.hold_sectors(kRival, all, {{cluster.layout().marks()}, Traffic::kAll}, 1min);
  restore_all(7s);
  const HostId id = cluster.unused_id();
  cluster.world.boot(kRival)->stop();
  cluster.wait(8s);
  cluster.world.start(kWitness, {.host_id = id});
  expect_a_grant_after_the_reset(kWitness);
}

TEST_F(RestoreSigns, OutlastARestart) {
  lose_the_grant();
  cluster.wait(10s);
  const Instant restarted = cluster.now();
  cluster.kill_daemon(kRival, 10ms);
  cluster.wait(1s);
  expect_a_grant_after_the_reset(kRival);
  EXPECT_LT(cluster.now() - restarted, kFailover);
}

TEST_F(RestoreSigns, MakeANewcomerDrainAnArrayThatHoldsWrites) {
  lose_the_grant_and_hold_writes();
  cluster.kill_host(kRival);
  cluster.world.start(kWitness);
  expect_a_grant_after_the_drain(kWitness);
}

// Every host that the copies show checks in.
TEST_F(RestoreSigns, MakeARivalDrainItForAHolderThatNoCopyShows) {
  copy_the_disks();
  cluster.wait(10s);
  cluster.world.start(kWitness);
  cluster.wait(2500ms);
  ASSERT_THAT(cluster.acquire(kWitness, vm), granted());
  cluster.wait(5ms);
  cluster.hide(kWitness, all);
  for (const HostNumber host : {kHolder, kRival}) cluster.kill_daemon(host, 100ms);
  restore_all(10ms);
  cluster.wait(10s);
  cluster.stall({kC}, 3min, Traffic::kWrites);
  EXPECT_THAT(cluster.acquire(kRival, vm, 2min), Not(granted()));
  EXPECT_THAT(cluster.acquire(kRival, vm, 5min), granted());
}

TEST_F(RestoreSigns, MakeTheNextDaemonDrainIt) {
  lose_the_grant_and_hold_writes();
  cluster.wait(50s);
  cluster.kill_daemon(kRival, 10ms);
  cluster.wait(1s);
  expect_a_grant_after_the_drain(kRival);
}

TEST_F(RestoreSigns, MakeAHostThatTakesAVotersWordDrainIt) {
  lose_the_grant_and_hold_writes();
  cluster.wait(50s);
  cluster.world.start(kWitness);
  EXPECT_THAT(cluster.acquire(kWitness, image_on(kB), 20s), granted());
  expect_a_grant_after_the_drain(kWitness);
}

// Q1. The copies lack the holder's last three pulses, which the rival has not seen either.
TEST_F(RestoreSigns, IncludeABriefBreakThatHidesPulses) {
  grant();
  cluster.wait(10s);
  copy_the_disks();
  cluster.freeze(kRival, Part::kDaemon, 3500ms);
  cluster.wait(3400ms);
  cluster.hide(kHolder, all);
  restore_all(10ms);
  expect_a_grant_after_the_reset(kRival);
}

// Q1. A break after the proof of the expiry costs only the check-ins.
TEST(BriefBreaks, OfEveryDiskBeginAFailoversWaitAgain) {
  for (const Duration after : {1s, 17s, 33s, 36s}) {
    Stage cluster;
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    cluster.wait(1min);
    cluster.wait_for_renewal(kHolder);
    cluster.kill_host(kHolder);
    const Instant died = cluster.now();
    const Story::Call& call = cluster.ask(kRival, "vm", 5min);
    cluster.wait(after);
    for (const DiskNumber disk : {kA, kB, kC}) cluster.crash_disk(disk, 1ms, 100ms);
    EXPECT_THAT(cluster.await(call), granted());
    const bool had_expired = after > kDefaultTimers.expiry;
    const double took = to_seconds(call.returned - died - after);
    EXPECT_GT(took, had_expired ? 0 : to_seconds(kDefaultTimers.fence)) << to_seconds(after);
    EXPECT_LT(took, had_expired ? 8 : to_seconds(kFailover + kReconnect)) << to_seconds(after);
  }
}

// Q1.
TEST(BriefBreaks, ThatKeepComingPutOffAFailoverOnlyUntilTheyEnd) {
  for (const Duration period : {3s, 10s, 30s}) {
    Stage cluster;
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    cluster.wait(1min);
    cluster.kill_host(kHolder);
    const Story::Call& call = cluster.ask(kRival, "vm", 10min);
    for (const Instant end = cluster.now() + 3min; cluster.now() < end;) {
      cluster.wait(period);
      for (const DiskNumber disk : {kA, kB, kC}) cluster.crash_disk(disk, 1ms, 100ms);
    }
    const Instant last = cluster.now();
    EXPECT_FALSE(call.result);
    EXPECT_THAT(cluster.await(call), granted());
    EXPECT_LT(call.returned - last, kFailover + kReconnect) << to_seconds(period);
    EXPECT_EQ(cluster.resets(), 0);
  }
}

// U20.
TEST_F(RestoreSigns, LetAPeerDrainAnArrayThatThisHostHasLost) {
  cluster.world.start(kWitness);
  cluster.wait(1min);
  cluster.kill_host(kHolder);
  for (const DiskNumber disk : all) cluster.crash_disk(disk, 1ms, 8s);
  cluster.wait(15s);
  cluster.hide(kRival, {kC});
  EXPECT_THAT(cluster.acquire(kRival, vm, kFailover), granted());
}

// Its next pulses cover up the loss, and no disk has taken its marks.
TEST_F(RestoreSigns, IncludeALossThatTheLastDaemonFound) {
  copy_the_disks();
  grant();
  cluster.wait(10s);
  cluster.hide(kHolder, all);
  cluster.fail_sectors({kRival}, all, {cluster.layout().marks()}, 4s);
  restore_all(10ms);
  cluster.wait(3s);
  cluster.kill_daemon(kRival, 1s);
  cluster.wait(10s);
  EXPECT_EQ(cluster.state_of(kA, kRival), DiskState::kStale);
  expect_a_grant_after_the_reset(kRival);
}

// The holder renews, but can write neither its record nor the marks.
TEST_F(RestoreSigns, KeepANewcomerWaitingForTheRecordThatAPulseNames) {
  copy_the_disks();
  grant();
  const Layout layout = cluster.layout();
  cluster.kill_host(kRival);
  cluster.fail_sectors({kHolder}, all, layout.board(), 2min);
  cluster.fail_sectors({kHolder}, all, layout.table(), 2min);
  restore_all(10ms);
  cluster.world.start(kWitness);
  EXPECT_THAT(cluster.acquire(kWitness, vm, 5min), Not(granted()));
  EXPECT_FALSE(cluster.reset_at(kHolder));
  EXPECT_THAT(cluster.acquire(kWitness, image_on(kA)), granted());
}

}  // namespace
}  // namespace tenure::sim
