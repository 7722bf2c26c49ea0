// The timing inequality under the default timers, whose pulses take turns in two slots. The stories
// of pulses_test.cc and verdicts_test.cc that act between two renewals have rare ones, which do
// not.

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

const Disks kEvery{kA, kB, kC};

// The parameter chooses the slot that the holder's next pulse goes to.
class Turns : public testing::TestWithParam<int> {
 protected:
  // Returns the date of the holder's last renewal.
  Instant await_turn(Stage& cluster) {
    cluster.wait(1min);
    const auto stamp = [&](int slot) {
      return pulse_at(cluster, kA, slot_of(cluster, kHolder, slot)).stamp;
    };
    do {
      cluster.wait_for_renewal(kHolder);
      cluster.wait(kSettled);
    } while (stamp(GetParam()) > stamp(1 - GetParam()));
    return cluster.now() - kSettled;
  }

  static constexpr Duration kSettled = 100ms;
};

INSTANTIATE_TEST_SUITE_P(Slots, Turns, testing::Values(0, 1));

TEST_P(Turns, APulseThatTheDisksServedLateCountsFromItsSending) {
  Stage cluster({.hostility = kHostile});
  cluster.acquire(kHolder, "vm");
  const Instant sent = await_turn(cluster) + kDefaultTimers.renew;
  cluster.cut({kHolder}, kEvery, Cut::kHoldRequests, 10s, Traffic::kWrites);
  cluster.upon(kHolder, {Moment::kExtend, 1}, [&] { cluster.hide(kHolder, kEvery); });

  EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), granted());
  EXPECT_LE(cluster.reset_at(kHolder).value_or(kForever), sent + kDefaultTimers.fence);
  EXPECT_LT(cluster.now(), sent + kFailover + 1s);
}

TEST_P(Turns, APulseThatItsHostSentLateCountsFromThen) {
  for (const Duration late : {5s, 25s}) {
    Stage cluster({.hostility = kHostile});
    cluster.acquire(kHolder, "vm");
    await_turn(cluster);
    cluster.freeze(kHolder, Part::kDaemon, late);
    cluster.wait_for_renewal(kHolder);
    const Instant sent = cluster.now();
    cluster.hide(kHolder, kEvery);

    EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), granted());
    EXPECT_GT(cluster.now(), sent + kDefaultTimers.fence);
  }
}

TEST_P(Turns, APulseThatLandsAfterTheExpiryDoesNotPutTheVerdictOff) {
  Stage cluster;
  cluster.acquire(kHolder, "vm");
  const Instant renewed = await_turn(cluster);
  const SectorNo slot = slot_of(cluster, kHolder, GetParam());
  const Stamp before = pulse_at(cluster, kA, slot).stamp;
  cluster.cut({kHolder}, kEvery, Cut::kHoldRequests, kDefaultTimers.expiry + 1s, Traffic::kWrites);
  const Story::Call& call = cluster.ask(kRival, "vm", 2min);
  cluster.wait(kDefaultTimers.expiry + 1500ms);
  for (const DiskNumber disk : kEvery) ASSERT_GT(pulse_at(cluster, disk, slot).stamp, before);

  EXPECT_THAT(cluster.await(call), granted());
  EXPECT_LT(call.returned, renewed + kFailover + 1s);
}

// The daemon freezes between taking in an answer and acting on it.
TEST_P(Turns, AnAnswerThatIsSeenAfterTheExpiryRevivesNothing) {
  size_t resets = 0;
  for (uint32_t nth = 1; nth <= 60; ++nth) {
    SCOPED_TRACE(nth);
    Stage cluster({.hosts = 1});
    const Instant expiry = await_turn(cluster) + kDefaultTimers.expiry;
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

// The observer wants the holder's ID. It has no watchdog yet, so it can sleep for any time.
TEST_P(Turns, AnObserverThatSleepsPastTheFenceTimeActsOnlyOnFreshReads) {
  for (uint32_t nth = 1; nth <= 80; nth += 2) {
    SCOPED_TRACE(nth);
    Stage cluster({.hosts = 2});
    await_turn(cluster);
    cluster.cut({kHolder}, kEvery, Cut::kHoldRequests, 30s);
    cluster.reboot(kRival, {.host_id = cluster.id_of(kHolder)});
    cluster.freeze_at(kRival, {Moment::kReadServed, nth + GetParam()}, 1min);

    EXPECT_FALSE(cluster.joins(kRival, 2min));
    EXPECT_EQ(cluster.resets(), 0);
  }
}

// No drain check ever frees the slot whose write has failed, so it keeps an old pulse.
TEST_P(Turns, NoDaemonReusesASlotThatHasYetToDrain) {
  Stage cluster({.hostility = kHostile});
  await_turn(cluster);
  cluster.fail_sectors({kHolder}, kEvery, Layout::scratch(), kForGood);
  cluster.cut({kHolder}, kEvery, Cut::kErrors, 1s, Traffic::kWrites);
  cluster.wait(5s);
  const SectorNo slot = slot_of(cluster, kHolder, GetParam());
  const Stamp stray = pulse_at(cluster, kC, slot).stamp;
  cluster.reboot(kRival, {.host_id = cluster.id_of(kHolder)});
  cluster.kill_daemon(kHolder, 100ms);

  EXPECT_FALSE(cluster.joins(kRival, 3min));
  EXPECT_EQ(pulse_at(cluster, kC, slot).stamp, stray);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
