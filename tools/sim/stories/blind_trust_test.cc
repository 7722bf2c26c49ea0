// A host renews even while it cannot write its record. So time alone does not show that what a disk
// forgot has been written again.

#include "protocol/layout/notices.h"
#include "sim/stories/rings.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

using testing::Not;

constexpr Duration kLong = 10min;

Notice notice_on(Stage& cluster, DiskNumber disk, HostId id) {
  const Buffer page = cluster.contents(disk).read(cluster.layout().notice_page(id), 1);
  return decode_notices(sector_at(*page, 0))[Layout::place_in_notice_page(id)];
}

// The grant is on A and B, and B forgets it. The holder then renews on A and C, but cannot write
// its record to C. The rival, which is yet to boot, will reach only B and C.
struct GrantOnlyOnA : testing::Test {
  GrantOnlyOnA() {
    cluster.kill_host(kRival);
    cluster.wait(2min);
    const Storage old_b = cluster.contents(kB);
    cluster.fail_sectors({kHolder}, {kC}, record_of(cluster, kHolder), kLong);
    cluster.fail_sectors({kHolder}, {kA, kC}, notice_pages(cluster), kLong);
    EXPECT_THAT(cluster.acquire(kHolder, image), granted());
    cluster.wait(1s);
    cluster.hide(kHolder, {kB}, kLong);
    cluster.swap_disk(kB, old_b);
    cluster.hide(kRival, {kA}, kLong);
    cluster.wait(15s);
  }

  void expect_no_second_holder() {
    cluster.world.start(kRival);
    EXPECT_THAT(cluster.acquire(kRival, image, 5min), Not(granted()));
    EXPECT_NE(cluster.state_of(kB, kRival), DiskState::kOk);
    cluster.wait(kLong);
    EXPECT_THAT(cluster.acquire(kRival, image), busy());
    EXPECT_EQ(cluster.resets(), 0);
  }

  Stage cluster{{.hosts = 2, .hostility = kHostile}};
  const std::string image = image_on(kA);
};

TEST_F(GrantOnlyOnA, HoldsUpBlindTrust) { expect_no_second_holder(); }

TEST_F(GrantOnlyOnA, HoldsUpBlindTrustAfterItsDaemonRestarts) {
  cluster.kill_daemon(kHolder, 100ms);
  expect_no_second_holder();
}

// No disk that the rival reaches shows the lease, so it must drain as if for any.
TEST_F(GrantOnlyOnA, IsDrainedForOnceItsHolderIsDead) {
  const Instant stall_ends = cluster.now() + 2 * kLong;
  cluster.stall({kA}, 2 * kLong);
  cluster.wait(1s);
  cluster.kill_host(kHolder);
  cluster.world.start(kRival);
  ASSERT_TRUE(cluster.joins(kRival));

  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 1min), granted());
  EXPECT_THAT(cluster.acquire(kRival, image, 1h), granted());
  EXPECT_GE(cluster.now(), stall_ends + kQuickestDrain);
}

enum class Flaw { kDoorAndSlot, kSlot, kSlotAtTheLook };

// Only the rival finds the slot on C unreadable, and only for a minute.
void spoil_for_the_rival(Stage& cluster, SectorNo slot) {
  cluster.world.array(kC).fail_sectors(kRival, {slot}, Traffic::kAll, cluster.now() + 1min);
}

// B forgets that the holder ever joined, and all that C has of it is in bad sectors.
void expect_no_blind_grant(Flaw flaw) {
  Stage cluster({.hosts = 2, .hostility = kHostile});
  const HostId id = cluster.id_of(kHolder).value();
  const Layout layout = cluster.layout();
  cluster.kill_host(kHolder);
  cluster.wait(2min);
  cluster.world.boot(kRival)->stop();
  cluster.wait(10s);
  const Storage old_b = cluster.contents(kB);
  cluster.fail_sectors({kHolder}, {kC}, {layout.record(id)}, kLong);
  cluster.fail_sectors({kHolder}, {kA, kB, kC}, notice_pages(cluster), kLong);
  if (flaw != Flaw::kDoorAndSlot) cluster.fail_sectors({kHolder}, {kC}, layout.doors(id), kLong);
  cluster.world.start(kHolder, {.host_id = id});
  cluster.wait_for_claim(kHolder);
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 10s), granted());
  const Epoch epoch = cluster.world.boot(kHolder)->daemon().node().vitals().epoch;
  cluster.hide(kHolder, {kB}, kLong);
  cluster.swap_disk(kB, old_b);
  if (flaw == Flaw::kDoorAndSlot) keep_bad(cluster, kHolder, kC, layout.door(id, epoch));
  // Any good slot would show the holder.
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    if (flaw == Flaw::kSlotAtTheLook) spoil_for_the_rival(cluster, layout.pulse(id, slot));
    if (flaw == Flaw::kDoorAndSlot) keep_bad(cluster, kHolder, kC, layout.pulse(id, slot));
  }
  if (flaw == Flaw::kSlot) keep_bad(cluster, kHolder, kC, layout.pulse(id, 0));

  cluster.hide(kRival, {kA}, kLong);
  cluster.world.start(kRival, {.host_id = id % layout.host_ids + 1});
  EXPECT_THAT(cluster.acquire(kRival, "vm", 5min), Not(granted()));
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(BlindTrust, DoesNotTakeAnIdWithABadSlotAndDoorForFree) {
  expect_no_blind_grant(Flaw::kDoorAndSlot);
}

// In these two, the door was closed only on A and B.
TEST(BlindTrust, DoesNotTakeAnIdWhoseSlotStaysBadForFree) { expect_no_blind_grant(Flaw::kSlot); }

TEST(BlindTrust, DoesNotTakeAnIdWhoseSlotIsBadAtOneLookForFree) {
  expect_no_blind_grant(Flaw::kSlotAtTheLook);
}

// The claim is on A and on a new B, and wins when B is admitted. No later write succeeds.
TEST(BlindTrust, APulseNamesAGrantThatAnAdmissionDecided) {
  Stage cluster;
  cluster.wait(2min);
  cluster.swap_disk(kB, cluster.world.blank_disk());
  cluster.wait(5s);
  const Range record = record_of(cluster, kHolder);
  cluster.fail_sectors({kHolder}, {kC}, record, kLong);
  cluster.fail_sectors({kWitness}, {kA, kB, kC}, record_of(cluster, kWitness), 15s);
  ASSERT_TRUE(cluster.repair(kRival, kB));
  cluster.when(kHolder, Moment::kGrant,
               [&](DiskNumber) { cluster.fail_sectors({kHolder}, {kA, kB}, record, kLong); });
  const Story::Call& call = cluster.ask(kHolder, "vm", 5min);
  cluster.wait(3s);
  ASSERT_FALSE(call.result);
  ASSERT_THAT(cluster.await(call), granted());
  cluster.wait(15s);

  EXPECT_GE(pulse_at(cluster, kC, slot_of(cluster, kHolder)).saved, call.result->generation);
}

// The rival and the witness reach A and C, and the rival has had the turn at comparing them. What
// only A shows them must be posted long before a verdict would, as B may have forgotten it.
void expect_a_post_in_time(const Setup& setup, const std::function<void(Stage&)>& hinder_rival) {
  SCOPED_TRACE(setup.seed);
  Stage cluster(setup);
  const HostId id = cluster.id_of(kHolder).value();
  for (HostNumber host = kWitness + 1; host < setup.hosts; ++host) cluster.kill_host(host);
  cluster.hide(kRival, {kB});
  cluster.wait(1min);
  cluster.hide(kWitness, {kB});
  cluster.wait(1min);
  hinder_rival(cluster);
  cluster.hide(kHolder, {kC});
  cluster.wait_for_renewal(kHolder);
  const Generation generation = cluster.acquire(kHolder, "vm").generation;
  cluster.kill_host(kHolder);
  cluster.wait(25s);

  EXPECT_GE(notice_on(cluster, kC, id).highest, generation);
}

TEST(BlindTrust, AHostThatCannotPostDoesNotKeepOthersFromComparing) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    expect_a_post_in_time({.seed = seed}, [](Stage& cluster) {
      cluster.fail_sectors({kRival}, {kA, kC}, notice_pages(cluster), kLong);
    });
  }
}

// It can still read and write the marks, but not the doors, of which there are too many to skip.
TEST(BlindTrust, AHostWhoseComparisonNeverEndsDoesNotKeepOthersFromComparing) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    expect_a_post_in_time({.seed = seed, .hosts = 100}, [](Stage& cluster) {
      const Layout layout = cluster.layout();
      const Range doors =
          Range::between(layout.doors(1).first, layout.doors(layout.host_ids).end());
      cluster.fail_sectors({kRival}, {kA}, doors, kLong, Traffic::kAll);
    });
  }
}

// A host that trusts B and C blind would otherwise find the door open, and win that epoch again.
TEST(BlindTrust, IsToldOfAnEpochThatOnlyOneDiskStillShows) {
  Stage cluster({.hosts = 2});
  const HostId id = cluster.id_of(kHolder).value();
  cluster.kill_host(kHolder);
  cluster.wait(2min);
  const Storage old_b = cluster.contents(kB);
  cluster.world.start(kHolder, {.host_id = id});
  cluster.upon(kHolder, {Moment::kArm, 1}, [&] { cluster.hide(kHolder, {kC}); });
  ASSERT_TRUE(cluster.joins(kHolder, 5s));
  cluster.kill_host(kHolder);
  cluster.swap_disk(kB, old_b);
  cluster.wait(10s);

  EXPECT_EQ(notice_on(cluster, kC, id).claimed, 2);
}

// It may have the only copy of what another disk forgot.
TEST(BlindTrust, IsNotResortedToForADiskThatIsOnlySlow) {
  Stage cluster({.hosts = 1});
  cluster.kill_host(kHolder);
  ASSERT_TRUE(Maintainer(cluster.world, kHolder, {}).await());  // For its head start.
  cluster.slow({kC}, {.latency = 2s}, kLong);
  cluster.world.start(kHolder);

  EXPECT_TRUE(cluster.joins(kHolder, 30s));
}

// The rival has won, and waits only for the drain that a hidden record calls for. Then the record's
// ID gets a new holder, and it is no longer hidden.
void replace_a_hidden_record_under_a_winning_claim(uint64_t seed) {
  SCOPED_TRACE(seed);
  Stage cluster({.seed = seed, .hostility = kHostile});
  const HostId id = cluster.id_of(kHolder).value();
  const HostId spare_id = cluster.unused_id();
  cluster.wait(2min);
  cluster.hide(kHolder, {kC}, 10s);
  cluster.acquire(kHolder, image_on(kA));
  cluster.stall({kA}, kLong, Traffic::kWrites);
  const Instant stall_ends = cluster.now() + kLong;
  cluster.wait(1s);
  cluster.kill_host(kHolder);
  cluster.wait(1min);
  for (const DiskNumber disk : {kA, kB}) cluster.corrupt(disk, cluster.layout().record(id));
  cluster.reboot(kRival, {.host_id = spare_id});
  ASSERT_TRUE(cluster.joins(kRival));

  // The rival keeps its claim only briefly, so the new holder stands ready and cannot wait for A.
  cluster.cut({kHolder}, {kA}, Cut::kErrors, 1min, Traffic::kWrites);
  cluster.world.start(kHolder, {.host_id = id});
  cluster.freeze_at(kHolder, {Moment::kArm, 1}, 100ms);
  const Story::Call& call = cluster.ask(kRival, image_on(kA), 1h);
  const auto has_won = [&] {
    cluster.freeze(kHolder, Part::kWholeHost, 100ms);
    return cluster.world.context().reached.contains("ballots: waits for a hidden host's drain");
  };
  ASSERT_TRUE(cluster.world.run_until(has_won, 10s, 50ms));
  cluster.wait(200ms);  // It thaws, and begins its claim.
  ASSERT_TRUE(cluster.joins(kHolder, 1s));
  EXPECT_THAT(cluster.await(call), granted());
  EXPECT_GE(call.returned, stall_ends + kQuickestDrain);
}

TEST(HiddenRecord, IsStillDrainedForWhenItIsReplacedUnderAWinningClaim) {
  for (uint64_t seed = 1; seed <= 12; ++seed) replace_a_hidden_record_under_a_winning_claim(seed);
}

// If B voted again, A could forget next, and take the only copy of a running host's grant.
TEST(StaleDisk, DoesNotVoteUntilEveryRunningHostsRecordIsOnAMajority) {
  Stage cluster;
  const Storage old_b = cluster.contents(kB);
  cluster.wait(1min);
  const Range record = record_of(cluster, kHolder);
  cluster.fail_sectors({kHolder}, {kC}, record, kLong);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.fail_sectors({kHolder}, {kB}, record, kLong);
  cluster.swap_disk(kB, old_b);
  cluster.wait(kLong - 1min);
  EXPECT_EQ(cluster.state_of(kB, kRival), DiskState::kStale);

  cluster.wait(2min);
  EXPECT_EQ(cluster.state_of(kB, kRival), DiskState::kOk);
}

}  // namespace
}  // namespace tenure::sim
