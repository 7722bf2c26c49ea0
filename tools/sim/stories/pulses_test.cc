// A host renews in a ring of slots, and others date its death by them. The world fails any story in
// which two different writes to one sector could land in either order.

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

using State = HostStatus::State;

const Disks kEvery{kA, kB, kC};

// The host's next pulse fails once on those disks, and no drain check ever frees that slot.
void use_up_a_slot(Stage& cluster, HostNumber host, const Disks& disks) {
  cluster.fail_sectors({host}, disks, Layout::scratch(), kForGood);
  cluster.wait_for_renewal(host);
  cluster.wait(9s);
  cluster.cut({host}, disks, Cut::kErrors, 1100ms, Traffic::kWrites);
  cluster.wait(12s);
}

State state_of_holder(Stage& cluster, HostId id) {
  const std::vector<HostStatus> hosts = cluster.view(kRival).hosts;
  return std::ranges::find(hosts, id, &HostStatus::id)->state;
}

// A and B take two newer pulses while C still fails the first.
TEST(Pulses, AreResentUnchangedWhileAnEarlierCopyMayLand) {
  Stage cluster({.timers = kRareRenewals, .hostility = kHostile});
  cluster.wait_for_renewal(kHolder);
  cluster.cut({kHolder}, {kC}, Cut::kErrorsThatLand, 35s, Traffic::kWrites);
  cluster.wait(2min);
  cluster.wait_for_renewal(kHolder);
  cluster.wait(1s);

  const SectorNo slot = slot_of(cluster, kHolder);
  EXPECT_EQ(pulse_at(cluster, kC, slot).stamp, pulse_at(cluster, kA, slot).stamp);
}

TEST(Pulses, TakeASpareSlotThoughOneCopyOfTheLastWasAcknowledged) {
  Stage cluster({.timers = kRareRenewals, .hostility = kHostile});
  use_up_a_slot(cluster, kHolder, {kC});

  const Stamp newest = pulse_at(cluster, kA, slot_of(cluster, kHolder)).stamp;
  EXPECT_LT(pulse_at(cluster, kC, slot_of(cluster, kHolder)).stamp, newest);
  EXPECT_EQ(pulse_at(cluster, kC, slot_of(cluster, kHolder, 1)).stamp, newest);
}

TEST(Pulses, KeepOutOfASlotThatTheLastDaemonWasWriting) {
  Stage cluster({.timers = kRareRenewals, .hostility = kHostile});
  cluster.wait_for_renewal(kHolder);
  cluster.wait(9s);
  cluster.cut({kHolder}, {kC}, Cut::kHoldRequests, 2s, Traffic::kWrites);
  cluster.wait(1500ms);
  cluster.kill_daemon(kHolder, 100ms);
  cluster.wait(1500ms);

  EXPECT_EQ(pulse_at(cluster, kC, slot_of(cluster, kHolder, 1)).stamp,
            pulse_at(cluster, kA, slot_of(cluster, kHolder)).stamp);
}

TEST(Pulses, KeepOutOfASlotThatTheLastDaemonHadYetToDrain) {
  Stage cluster({.timers = kRareRenewals, .hostility = kHostile});
  use_up_a_slot(cluster, kHolder, {kC});
  const Stamp stray = pulse_at(cluster, kC, slot_of(cluster, kHolder)).stamp;
  for (int restarts = 0; restarts < 2; ++restarts) {
    cluster.kill_daemon(kHolder, 100ms);
    cluster.wait(15s);
  }

  EXPECT_EQ(pulse_at(cluster, kC, slot_of(cluster, kHolder)).stamp, stray);
}

TEST(Pulses, WaitForNoDrainCheck) {
  Timers timers = kRareRenewals;
  timers.drain = 1min;
  Stage cluster({.timers = timers});
  cluster.wait(2min);
  cluster.wait_for_renewal(kHolder);
  cluster.cut({kHolder}, kEvery, Cut::kErrors, 11s);
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

// The observer wants the holder's ID. Between verdicts it looks only at the first slot.
TEST(Pulses, InASpareSlotKeepAHostAlive) {
  Stage cluster({.timers = kRareRenewals, .hostility = kHostile});
  cluster.acquire(kHolder, "vm");
  cluster.kill_host(kWitness);
  use_up_a_slot(cluster, kHolder, kEvery);
  cluster.reboot(kRival, {.host_id = cluster.id_of(kHolder)});

  EXPECT_FALSE(cluster.joins(kRival, 5min));
  EXPECT_EQ(cluster.resets(), 0);
}

// The holder renews on A and B. The rival reads A, where the slot is bad, and C.
TEST(Pulses, MayBeInASlotThatIsBad) {
  Stage cluster({.hosts = 2});
  const HostId id = cluster.id_of(kHolder).value();
  cluster.wait(2min);
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kB});
  keep_bad(cluster, kHolder, kA, slot_of(cluster, kHolder));
  cluster.wait(3min);

  EXPECT_EQ(state_of_holder(cluster, id), State::kLive);
  EXPECT_EQ(cluster.resets(), 0);
}

// Each slot is good on two disks, but the pulses are in the first on A, and in the second on B.
TEST(Pulses, AreAbsentOnlyFromADiskOnWhichEverySlotIsGood) {
  Stage cluster({.hosts = 2, .timers = kRareRenewals});
  const HostId id = cluster.id_of(kHolder).value();
  cluster.wait(2min);
  use_up_a_slot(cluster, kHolder, {kB});
  cluster.hide(kHolder, {kC});
  keep_bad(cluster, kHolder, kA, slot_of(cluster, kHolder, 0));
  keep_bad(cluster, kHolder, kB, slot_of(cluster, kHolder, 1));
  cluster.wait(3min);

  EXPECT_EQ(state_of_holder(cluster, id), State::kLive);
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(Pulses, MendASpareSlotThatWouldHoldUpTheVerdict) {
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    SCOPED_TRACE(slot);
    Stage cluster;
    cluster.acquire(kHolder, image_on(kC));
    cluster.wait(1min);
    cluster.corrupt(kB, slot_of(cluster, kHolder, slot));
    cluster.wait(90s);
    cluster.kill_disk(kA);
    cluster.kill_host(kHolder);

    EXPECT_THAT(cluster.acquire(kRival, image_on(kC), kFailover + 2 * kVerdictSlack + 1s),
                granted());
  }
}

// An idle host's record is older than the snapshot, so only its pulse shows the loss.
TEST(Pulses, AreReadBackBeforeTheNextCoversUpALoss) {
  Stage cluster;
  cluster.wait(1min);
  const Storage old_b = cluster.contents(kB);
  cluster.wait(10s);
  cluster.begin_doubt(kB);
  cluster.contents(kB) = old_b;
  cluster.wait(11s);

  EXPECT_EQ(cluster.state_of(kB, kRival), DiskState::kStale);
}

// The disk is put back between a read-back and the pulse that follows it.
TEST(Pulses, CoverUpNoLossSinceTheyTakeTurns) {
  for (int earlier = 0; earlier < 2; ++earlier) {
    Stage cluster({.hosts = 1});
    cluster.wait(1min + earlier * 1s);
    cluster.wait_for_renewal(kHolder);
    cluster.wait(500ms);
    const Storage old_b = cluster.contents(kB);
    cluster.wait(1s);
    cluster.upon(kHolder, {Moment::kWriteSent, 1}, [&] {
      cluster.begin_doubt(kB);
      cluster.contents(kB) = old_b;
    });
    cluster.wait(1100ms);

    EXPECT_EQ(cluster.state_of(kB, kHolder), DiskState::kStale);
  }
}

// G6b's rollback. The holder reaches A and B, and the rival A and C.
TEST(Pulses, ShowWithinASecondThatTheOnlySharedDiskHasLostAGrant) {
  for (const Duration lost : {10ms, 500ms, 1500ms, 5000ms}) {
    SCOPED_TRACE(to_seconds(lost));
    Stage cluster;
    cluster.hide(kHolder, {kC});
    cluster.hide(kRival, {kB});
    cluster.wait(2min);
    cluster.wait_for_renewal(kHolder);
    const Storage old = cluster.contents(kA);
    ASSERT_THAT(cluster.acquire(kHolder, "vm", 10s), granted());
    cluster.wait(lost);
    cluster.begin_doubt(kA);
    cluster.contents(kA) = old;
    cluster.wait(1100ms);

    EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), testing::Not(granted()));
  }
}

// X91. The rollback takes the claim, and no pulse, one or two.
TEST(Pulses, ShowALostGrantWithinASecondInAnyPhase) {
  for (uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    Stage cluster({.seed = seed});
    cluster.hide(kHolder, {kC});
    cluster.hide(kRival, {kB});
    cluster.wait(2min);
    cluster.wait_for_renewal(kHolder);
    cluster.wait(seed % 3 * 450ms);
    const Storage old = cluster.contents(kA);
    ASSERT_THAT(cluster.acquire(kHolder, "vm", 10s), granted());
    cluster.wait(seed * 30ms);
    cluster.begin_doubt(kA);
    cluster.contents(kA) = old;
    cluster.wait(1100ms);

    EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), testing::Not(granted())) << seed;
  }
}

TEST(PulseDates, OneThatTheDisksServedLateCountsFromItsSending) {
  Stage cluster({.timers = kRareRenewals, .hostility = kHostile});
  cluster.acquire(kHolder, "vm");
  cluster.wait(1min);
  cluster.wait_for_renewal(kHolder);
  const Instant sent = cluster.now() + 10s;
  cluster.wait(9s);
  cluster.cut({kHolder}, kEvery, Cut::kHoldRequests, 15s, Traffic::kWrites);
  cluster.upon(kHolder, {Moment::kExtend, 1}, [&] { cluster.hide(kHolder, kEvery); });

  EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), granted());
  EXPECT_LT(cluster.now(), sent + 48s);
}

TEST(PulseDates, OneThatItsHostSentLateCountsFromThen) {
  Stage cluster({.timers = kRareRenewals, .hostility = kHostile});
  cluster.acquire(kHolder, "vm");
  cluster.wait(1min);
  cluster.wait_for_renewal(kHolder);
  cluster.freeze(kHolder, Part::kDaemon, 25s);
  cluster.wait_for_renewal(kHolder);
  const Instant sent = cluster.now();
  cluster.hide(kHolder, kEvery);

  EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), granted());
  EXPECT_GT(cluster.now(), sent + 44s);
}

TEST(PulseDates, OneThatLandsAfterTheExpiryDoesNotPutTheVerdictOff) {
  Stage cluster({.timers = kRareRenewals});
  cluster.acquire(kHolder, "vm");
  cluster.wait(1min);
  cluster.wait_for_renewal(kHolder);
  const Instant renewed = cluster.now();
  const SectorNo slot = slot_of(cluster, kHolder);
  cluster.wait(1s);
  const Stamp counted = pulse_at(cluster, kA, slot).stamp;
  cluster.cut({kHolder}, kEvery, Cut::kHoldRequests, 39s, Traffic::kWrites);
  const Story::Call& call = cluster.ask(kRival, "vm", 2min);
  cluster.wait(40s);
  for (const DiskNumber disk : kEvery) ASSERT_GT(pulse_at(cluster, disk, slot).stamp, counted);

  EXPECT_THAT(cluster.await(call), granted());
  EXPECT_LT(call.returned, renewed + 48s);
}

// A read at 28 s finds the last pulse on a majority. Its answers are seen only after the fence
// time, by when the holder has renewed again.
TEST(PulseDates, AReadThatStartedBeforeTheDeadlineProvesNothing) {
  for (uint32_t nth = 1; nth <= 16; ++nth) {
    SCOPED_TRACE(nth);
    Stage cluster({.hosts = 2, .timers = kRareRenewals});
    const HostId id = cluster.id_of(kHolder).value();
    cluster.wait(1min);
    cluster.wait_for_renewal(kHolder);
    cluster.cut({kHolder}, kEvery, Cut::kHoldRequests, 31s, Traffic::kWrites);
    cluster.wait(27900ms);
    cluster.upon(kRival, {Moment::kReadServed, nth},
                 [&] { cluster.freeze(kRival, Part::kDaemon, 18s); });
    cluster.wait(1min);

    EXPECT_EQ(state_of_holder(cluster, id), State::kLive);
    EXPECT_EQ(cluster.resets(), 0);
  }
}

// The daemon freezes between taking in an answer and acting on it.
TEST(PulseDates, AnAnswerThatIsSeenAfterTheExpiryRevivesNothing) {
  size_t resets = 0;
  // Each freeze comes later, until one is so late that the renewal has counted.
  for (uint32_t nth = 1; nth <= 60 || resets == nth - 1; ++nth) {
    SCOPED_TRACE(nth);
    ASSERT_LT(nth, 1000);
    Stage cluster({.hosts = 1, .timers = kRareRenewals});
    cluster.wait_for_renewal(kHolder);
    const Instant expiry = cluster.now() + 38s;
    cluster.wait(9s);
    const auto freeze = [&](DiskNumber) {
      cluster.freeze(kHolder, Part::kDaemon, expiry + 10ms - cluster.now());
    };
    cluster.upon(kHolder, {Moment::kWriteLanded, 1},
                 [&] { cluster.when(kHolder, Moment::kClockRead, freeze, nth); });
    cluster.wait(1min);
    resets += cluster.resets();
  }
  EXPECT_GT(resets, 0);
}

// A host that has not heard of the new C could read A and the old one, and find no pulse.
TEST(Pulses, OnANewDiskCountOnlyOnceEveryHostHasHeardOfIt) {
  Stage cluster;
  cluster.wait(2min);
  cluster.fail_sectors({kWitness}, kEvery, record_of(cluster, kWitness), 2min);
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(5s);
  ASSERT_TRUE(cluster.repair(kRival, kC));
  cluster.hide(kHolder, {kA});
  cluster.wait(45s);

  EXPECT_TRUE(cluster.reset_at(kHolder));
}

}  // namespace
}  // namespace tenure::sim
