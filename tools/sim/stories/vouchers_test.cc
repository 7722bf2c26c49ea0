// With one array down, a new connection is trusted on the word of a host whose own has lasted.

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

using testing::Not;

constexpr Duration kLong = 10min;
// Two renewals, and the time between two looks at them.
constexpr Duration kHeardWithin = 22s;

// How long after `restart` the rival is granted a free lease, wherever the others' renewals fall.
void expect_prompt_grants(uint32_t hosts, const std::function<void(Stage&)>& restart) {
  Stage cluster({.hosts = hosts});
  cluster.wait(1min);
  cluster.kill_disk(kA);
  for (int round = 0; round < 20; ++round) {
    const Instant began = cluster.now();
    restart(cluster);
    ASSERT_THAT(cluster.await(cluster.campaign(kRival, std::to_string(round))), granted());
    EXPECT_LT(cluster.now() - began, kHeardWithin) << hosts << " hosts, round " << round;
    cluster.wait(1min + round * 500ms);
  }
}

TEST(Vouchers, LetAHostJoinWithinTwoRenewalsWhileAnArrayIsDown) {
  for (const uint32_t hosts : {2, 3, 40})
    expect_prompt_grants(hosts, [](Stage& cluster) { cluster.reboot(kRival); });
}

TEST(Vouchers, LetANewDaemonGrantWithinTwoRenewalsWhileAnArrayIsDown) {
  for (const uint32_t hosts : {2, 3, 40})
    expect_prompt_grants(hosts, [](Stage& cluster) { cluster.kill_daemon(kRival, 100ms); });
}

// So the word outlives the hosts that compared the disks.
TEST(Vouchers, ArePassedOnThroughARollingRestart) {
  Stage cluster;
  cluster.wait(1min);
  cluster.kill_disk(kA);
  for (HostNumber turn = 0; turn < 9; ++turn) {
    cluster.kill_daemon(turn % 3, 100ms);
    const Story::Call& call = cluster.campaign(turn % 3, std::to_string(turn));
    cluster.wait(kHeardWithin);
    EXPECT_TRUE(call.granted()) << turn;
  }
}

// A is down, and no host runs but a joiner. Pulses land on B and C all the same.
struct Listener : testing::Test {
  Listener() {
    for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
    cluster.kill_disk(kA);
    cluster.world.start(kRival);
    cluster.wait(3s);
  }

  void land(Epoch epoch, uint64_t renewal, bool vouches = true) {
    ExtentBuilder out(cluster_id(cluster), slot);
    encode_pulse({.stamp = Stamp::of({epoch, salt}, renewal), .vouches = vouches}, out);
    show(*out.finish().data);
  }
  void show(const Bytes& sector) {
    for (const DiskNumber disk : {kB, kC}) cluster.contents(disk).write(slot, sector);
    cluster.wait(3s);
  }
  bool trusts() { return cluster.state_of(kB, kRival) == DiskState::kOk; }

  // It lies between two others that are listened to, whatever becomes of its own ID.
  SectorNo middle_slot() {
    std::array slots{slot_of(cluster, 0), slot_of(cluster, 1), slot_of(cluster, 2)};
    std::ranges::sort(slots);
    return slots[1];
  }

  Stage cluster;
  const SectorNo slot = middle_slot();
  const uint32_t salt = pulse_at(cluster, kB, slot).stamp.incarnation().salt;
};

// One rise may be a late write, from a connection that broke when the disk forgot.
TEST_F(Listener, NeedsTwoRises) {
  land(1, 10);
  EXPECT_FALSE(trusts());
  land(1, 11);
  EXPECT_TRUE(trusts());
}

// The ID's next holder does not wait for its own connection to drain the last one's writes.
TEST_F(Listener, NeedsThemInOneEpoch) {
  land(1, 10);
  land(2, 1);
  land(2, 2);
  EXPECT_FALSE(trusts());
  land(2, 3);
  EXPECT_TRUE(trusts());
}

TEST_F(Listener, TakesNeitherABadSectorNorAFallForARise) {
  land(1, 10);
  land(1, 9);
  land(1, 10);
  ExtentBuilder misplaced(cluster_id(cluster), slot + 1);
  encode_pulse({.stamp = Stamp::of({1, salt}, 11), .vouches = true}, misplaced);
  show(*misplaced.finish().data);
  EXPECT_FALSE(trusts());
}

TEST_F(Listener, NeedsTheLastPulseToVouch) {
  land(1, 10);
  land(1, 11, false);
  land(1, 12, false);
  EXPECT_FALSE(trusts());
  land(1, 13);
  EXPECT_TRUE(trusts());
}

// The grant is on A and B. B forgets it, and nothing else, so no host marks it stale. The holder is
// cut off from B and C, and the rival from A. The witness has vouched for every disk until now.
struct ForgottenGrant : testing::Test {
  ForgottenGrant() {
    cluster.wait(2min);
    cluster.hide(kRival, {kA});
    cluster.wait_for_renewal(kHolder);
    cluster.wait(10ms);
    cluster.fail_sectors({kHolder}, {kC}, record, kRecordFails);
    const Buffer old_record = cluster.contents(kB).read(record.first, 1);
    EXPECT_THAT(cluster.acquire(kHolder, image), granted());
    cluster.wait(10ms);
    cluster.hide(kHolder, {kB});
    Storage old_b = cluster.contents(kB);
    old_b.write(record.first, *old_record);
    cluster.swap_disk(kB, old_b);
  }

  bool witness_vouches() { return pulse_at(cluster, kB, slot_of(cluster, kWitness)).vouches; }

  static constexpr Duration kRecordFails = 2min;
  Stage cluster{{.hostility = kHostile}};
  const std::string image = image_on(kB);
  const Range record = record_of(cluster, kHolder);
};

TEST_F(ForgottenGrant, IsNotHiddenByAVoucherWhoseConnectionBroke) {
  cluster.hide(kWitness, {kA});
  EXPECT_THAT(cluster.acquire(kRival, image, 90s), Not(granted()));
  EXPECT_FALSE(witness_vouches());
}

// The witness compares every disk and can trust B, but only for what it remembers of A.
TEST_F(ForgottenGrant, IsNotHiddenByAVoucherUntilItIsOnAMajorityAgain) {
  EXPECT_THAT(cluster.acquire(kRival, image, 90s), Not(granted()));
  EXPECT_EQ(cluster.state_of(kB, kWitness), DiskState::kOk);
  EXPECT_FALSE(witness_vouches());

  cluster.wait(kRecordFails);
  EXPECT_TRUE(witness_vouches());
  EXPECT_THAT(cluster.acquire(kRival, image), busy());
}

// The rival's ballot has read C, and waits for a second disk. Then the record reaches C, where the
// rival cannot read it any more, and the witness rightly vouches for B.
TEST_F(ForgottenGrant, IsNotMissedByAReadThatBeganBeforeTheVoucher) {
  cluster.wait(kRecordFails - 5s);
  const Story::Call& call = cluster.ask(kRival, image, 2min);
  cluster.wait(1s);
  cluster.fail_sectors({kRival}, {kC}, record, 1min, Traffic::kAll);
  cluster.wait(55s);
  EXPECT_EQ(cluster.state_of(kB, kRival), DiskState::kOk);
  EXPECT_THAT(cluster.await(call), Not(granted()));
}

// The holder dies with its image writes queued on A, and B forgets its grant. Only the witness can
// read A, so it must tell the rival, which is yet to boot.
struct ForgottenDeath : testing::Test {
  ForgottenDeath() {
    cluster.kill_host(kRival);
    cluster.hide(kRival, {kA}, kLong);
    cluster.wait(2min);
    cluster.hide(kHolder, {kC});
    const Range record = record_of(cluster, kHolder);
    const Buffer old_record = cluster.contents(kB).read(record.first, 1);
    EXPECT_THAT(cluster.acquire(kHolder, image), granted());
    cluster.wait(10ms);
    cluster.stall({kA}, kLong, Traffic::kWrites);
    stall_ends = cluster.now() + kLong;
    cluster.wait(1s);
    cluster.kill_host(kHolder);
    Storage old_b = cluster.contents(kB);
    old_b.write(record.first, *old_record);
    cluster.swap_disk(kB, old_b);
  }

  bool witness_vouches() { return pulse_at(cluster, kB, slot_of(cluster, kWitness)).vouches; }

  Stage cluster{{.hostility = kHostile}};
  const HostId rivals_id = cluster.id_of(kRival).value();
  const std::string image = image_on(kA);
  Instant stall_ends{};
};

TEST_F(ForgottenDeath, IsOnTheBoardBeforeAnybodyVouches) {
  cluster.fail_sectors({kWitness}, {kB, kC}, notice_pages(cluster), 3min);
  cluster.wait(170s);
  EXPECT_FALSE(witness_vouches());
  cluster.wait(1min);
  EXPECT_TRUE(witness_vouches());
}

TEST_F(ForgottenDeath, IsDrainedForByAHostThatTookAVouchersWord) {
  cluster.wait(2min);
  cluster.world.start(kRival, {.host_id = rivals_id});
  ASSERT_TRUE(cluster.joins(kRival, kHeardWithin));

  EXPECT_THAT(cluster.acquire(kRival, image, 1h), granted());
  EXPECT_GE(cluster.now(), stall_ends + kQuickestDrain);
}

}  // namespace
}  // namespace tenure::sim
