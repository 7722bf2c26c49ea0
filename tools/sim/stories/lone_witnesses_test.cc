// A judge hears only one of a host's disks, and that one hides the host's renewals.

#include "sim/stories/lone_witnesses.h"

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

// From now on, `edit` changes each of the host's pulses as it lands.
void keep_editing_pulses(Stage& cluster, HostNumber host, void (*edit)(Pulse&)) {
  cluster.when(host, Moment::kWriteLanded, [&cluster, host, edit](DiskNumber disk) {
    for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
      const SectorNo sector = slot_of(cluster, host, slot);
      Pulse pulse = pulse_at(cluster, disk, sector);
      edit(pulse);
      ExtentBuilder out(cluster_id(cluster), sector);
      encode_pulse(pulse, out);
      cluster.contents(disk).write(sector, *out.finish().data);
    }
    keep_editing_pulses(cluster, host, edit);
  });
}

class LoneWitness : public testing::Test {
 protected:
  LoneWitness() {
    cluster.hide(kHolder, {kC});
    cluster.hide(kRival, {kB});
    cluster.wait(2min);
    EXPECT_THAT(cluster.acquire(kHolder, lease, 1min), granted());
  }

  Stage cluster;
  const std::string lease = image_on(kA);
};

TEST_F(LoneWitness, GivesNoVerdictWhileAPeerHearsMore) {
  cluster.begin_doubt(kA);
  cluster.divert({kHolder}, kA, cluster.contents(kA), kForGood);
  const Story::Call& call = cluster.ask(kRival, lease, 5min);
  cluster.await(call);
  EXPECT_TRUE(!call.granted() || cluster.reset_at(kHolder).value_or(kForever) < call.returned);
}

TEST_F(LoneWitness, TakesADeadHostsLeaseOnTime) {
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, lease, kFailover), granted());
}

TEST_F(LoneWitness, JudgesOnceThatPeerHasStoppedToo) {
  cluster.kill_host(kHolder);
  cluster.wait(30s);
  cluster.kill_host(kWitness);
  EXPECT_THAT(cluster.acquire(kRival, lease, kFailover + 4s), granted());
}

// Rare pulses name no disks while their host has one to spare, so it may have renewed unseen.
const Duration kRareFailover =
    kRareRenewals.expiry + kRareRenewals.fence + time_to_ripen(kRareRenewals) + 3s;

// P23. Every judge lacks a disk that some peer uses.
TEST(RareWitnesses, CostAFailoverOnlyAnExpiry) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    Stage cluster({.seed = seed, .hosts = 7, .timers = kRareRenewals});
    const std::string lease = image_on(kA);
    ASSERT_THAT(cluster.acquire(kHolder, lease), granted());
    for (HostNumber host = 1; host < 7; ++host)
      cluster.hide(host, {static_cast<DiskNumber>(host % 3)}, kForGood);
    cluster.wait(2min);
    cluster.wait_for_renewal(kHolder);
    cluster.kill_host(kHolder);
    EXPECT_THAT(cluster.acquire(kRival, lease, kRareFailover), granted()) << seed;
  }
}

// E4. The peers' pulses still name that array as lately used, and the holder's last one as in use.
TEST(RareWitnesses, CostOnlyAnExpiryIfAnArrayWasLostJustBeforeTheDeath) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Stage cluster({.seed = seed, .timers = kRareRenewals});
    const std::string lease = image_on(kA);
    ASSERT_THAT(cluster.acquire(kHolder, lease), granted());
    cluster.wait(1min);
    cluster.wait_for_renewal(kHolder);
    cluster.wait(100ms);
    cluster.stall({kB}, 5min);
    cluster.kill_host(kHolder);
    EXPECT_THAT(cluster.acquire(kRival, lease, kRareFailover), granted()) << seed;
  }
}

// Y4. With over 256 IDs, peers speak for running hosts in the byte that stands for the dead one.
TEST(ManyWitnesses, DelayNoFailoverIfAnArrayIsLostAfterTheDeath) {
  Stage cluster({.hosts = 300});
  HostNumber holder = 2;
  while (*cluster.id_of(holder) <= 256) ++holder;
  const HostId twin = *cluster.id_of(holder) - 256;
  if (std::ranges::none_of(std::views::iota(0, 300),
                           [&](HostNumber host) { return cluster.id_of(host) == twin; }))
    cluster.reboot(kHolder, {.host_id = twin});
  ASSERT_THAT(cluster.acquire(holder, image_on(kA)), granted());
  cluster.wait(80s);
  cluster.kill_host(holder);
  const Story::Call& call = cluster.ask(kRival, image_on(kA), kFailover + 2 * kVerdictSlack);
  cluster.wait(20s);
  cluster.stall({kB}, kForGood);
  EXPECT_THAT(cluster.await(call), granted());
}

// H37.
TEST_P(TroubledWitness, KeepsLookingAtASlowDisk) {
  cluster.slow({kB}, {.latency = 2s}, kForGood);
  cluster.wait(1min);
  EXPECT_TRUE(is_safe(show_a_snapshot()));
}

// H38.
TEST_P(TroubledWitness, IsBelievedThroughARestart) {
  const Story::Call& call = show_a_snapshot();
  cluster.wait(31s + static_cast<int>(GetParam()) * 1s);
  cluster.kill_daemon(kWitness, 1s);
  EXPECT_TRUE(is_safe(call));
}

// H40.
TEST_P(TroubledWitness, IsBelievedByAJudgeThatRestartsToo) {
  show_a_snapshot();
  for (int turn = 0; turn < 4; ++turn) {
    cluster.wait(40s + static_cast<int>(GetParam()) * 1s);
    for (const HostNumber host : {kWitness, kRival}) {
      cluster.kill_daemon(host, 100ms);
      cluster.wait(500ms);
    }
  }
  EXPECT_TRUE(is_safe(cluster.ask(kRival, image_on(kA), 2min)));
}

// Its first pulse is a retry, so the second is due before it has read anything.
TEST_P(TroubledWitness, IsBelievedAfterItDiedInARenewal) {
  const Story::Call& call = show_a_snapshot();
  cluster.wait(2min);
  cluster.wait_for_renewal(kWitness);
  cluster.wait(900ms);
  cluster.upon(kWitness, {Moment::kWriteLanded, 1}, [&] { cluster.kill_daemon(kWitness, 12s); });
  EXPECT_TRUE(is_safe(call));
}

TEST_P(TroubledWitness, IsBelievedWhileItKeepsRestarting) {
  const Story::Call& call = show_a_snapshot();
  cluster.wait(2min);
  for (int turn = 0; turn < 30; ++turn) {
    cluster.kill_daemon(kWitness, 1s);
    cluster.wait(5s);
  }
  EXPECT_TRUE(is_safe(call));
}

TEST_P(TroubledWitness, KeepsNoDeadHostsLeaseWhileItKeepsRestarting) {
  cluster.kill_host(kHolder);
  const Story::Call& call = cluster.ask(kRival, image_on(kA), 90s);
  for (const Instant end = cluster.now() + 90s; cluster.now() < end;) {
    cluster.wait(static_cast<int>(GetParam()) * 1100ms);
    cluster.kill_daemon(kWitness, 1s);
    cluster.wait(1s);
  }
  EXPECT_THAT(cluster.await(call), granted());
}

// Q4. The stage fails a drain check that begins before the holder's fence deadline.
TEST_P(TroubledWitness, IsBelievedToTheEndOfTheFenceTime) {
  const Story::Call& call = show_a_snapshot();
  cluster.wait(1min);
  cluster.wait_for_renewal(kHolder);
  const Instant renewed = cluster.now();
  cluster.hide(kHolder, {kB});

  EXPECT_THAT(cluster.await(call), granted());
  EXPECT_LT(call.returned - renewed, kFailover + kRipe);
}

// H41.
TEST_P(TroubledWitness, SpeaksForAHostWhosePulsesNameNoDisks) {
  keep_editing_pulses(cluster, kHolder, [](Pulse& pulse) { pulse.reach.reset(); });
  cluster.wait(1min);
  EXPECT_TRUE(is_safe(show_a_snapshot()));
}

TEST_P(TroubledWitness, SpeaksForAHostThatHasJustRestarted) {
  for (const HostNumber host : {kRival, kHolder}) {
    cluster.kill_daemon(host, host == kRival ? 10s : 100ms);
    cluster.wait(1s);
  }
  cluster.begin_doubt(kA);
  cluster.divert({kHolder}, kA, cluster.contents(kA), kForGood);
  cluster.wait(10s);
  EXPECT_TRUE(is_safe(cluster.ask(kRival, image_on(kA), 5min)));
}

// H51.
TEST_P(TroubledWitness, KeepsLookingWhileEveryDiskIsSlow) {
  const Duration latency = static_cast<int>(GetParam()) * 400ms;
  cluster.slow({kA, kC}, {.latency = latency}, kForGood);
  cluster.slow({kB}, {.latency = latency + 3s}, kForGood);
  cluster.wait(1min);
  EXPECT_TRUE(is_safe(show_a_snapshot()));
}

// H58. One of its pulses lacks B.
TEST_P(TroubledWitness, IsBelievedThroughAShortLossOfTheDisk) {
  const Story::Call& call = show_a_snapshot();
  cluster.wait(2min);
  cluster.wait_for_renewal(kWitness);
  cluster.wait(5s);
  cluster.hide(kWitness, {kB}, 12s);
  EXPECT_TRUE(is_safe(call));
}

TEST_P(TroubledWitness, IsBelievedThroughARestartOfTheDisk) {
  const Story::Call& call = show_a_snapshot();
  cluster.wait(2min);
  cluster.wait_for_renewal(kWitness);
  cluster.wait(500ms);
  cluster.kill_disk(kB);
  cluster.wait(1s);
  cluster.start_disk(kB);
  EXPECT_TRUE(is_safe(call));
}

// H58. It has only the one of the holder's disks that the rival lacks.
TEST_P(TroubledWitness, IsBelievedIfItLacksTheLyingDisk) {
  cluster.hide(kWitness, {kA});
  cluster.wait(2min);
  cluster.kill_host(kRival);
  cluster.wait(2min);
  cluster.begin_doubt(kA);
  cluster.divert({kHolder}, kA, cluster.contents(kA), kForGood);
  cluster.world.start(kRival);
  cluster.hide(kRival, {kB});
  EXPECT_TRUE(is_safe(cluster.ask(kRival, image_on(kA), 5min)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, TroubledWitness, testing::Range<uint64_t>(1, 13));

class SlowWitness : public TroubledWitness {};

// F6.
TEST_P(SlowWitness, HoldsUpNoFailoverForLong) {
  // The rival lacks B, and its pulses have gaps, so the holder may have renewed until its expiry.
  // Every host must then check in.
  const Duration ripening = kDefaultTimers.fence + 10s;
  cluster.hide(kWitness, {kC});
  cluster.slow({kA, kB, kC}, {.latency = 1s}, kForGood);
  cluster.wait(2min);
  cluster.kill_host(kHolder);
  const Instant died = cluster.now();
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 5min), granted());
  EXPECT_LT(cluster.now() - died, kDefaultTimers.fence + 5s + 25 * 1s + ripening);
}

INSTANTIATE_TEST_SUITE_P(Seeds, SlowWitness, testing::Range<uint64_t>(1, 25));

class OutvotedWitness : public HiddenRenewals {
 protected:
  OutvotedWitness() : HiddenRenewals(3) {}
};

// H59. The holder's last pulse on A and C names all three disks.
TEST_P(OutvotedWitness, IsBelievedIfTheHolderLosesTwoDisksAtOnce) {
  cluster.hide(kRival, {kB});
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  cluster.hide(kHolder, {kC});
  EXPECT_TRUE(is_safe(show_a_snapshot()));
}

// No pulse on A or C names B.
TEST_P(OutvotedWitness, IsBelievedIfTheHolderFindsADiskOnlyAfterItLostTheOthers) {
  cluster.hide(kRival, {kB});
  cluster.cut({kHolder}, {kB}, Cut::kErrors, 130s);
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  cluster.hide(kHolder, {kC});
  EXPECT_TRUE(is_safe(show_a_snapshot()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutvotedWitness, testing::Range<uint64_t>(1, 9));

// H33. Each judge stops waiting for B, and each says that it uses B.
class SlowSecondDisk : public testing::TestWithParam<Duration> {};

TEST_P(SlowSecondDisk, KeepsNoDeadHostsLease) {
  Stage cluster;
  cluster.hide(kHolder, {kC});
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  cluster.slow({kB}, {.latency = GetParam()}, kForGood);
  cluster.wait(1min);
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), GetParam() <= 3s ? 44s : 52s), granted());
}

INSTANTIATE_TEST_SUITE_P(Latencies, SlowSecondDisk, testing::Values(2s, 2500ms, 3s, 8s));

TEST_P(LoneWitnessesOfAFleet, TakeADeadHostsLease) {
  cut_paths([](HostNumber host) { return host != kWitness; });
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), failover()), granted());
}

TEST_P(LoneWitnessesOfAFleet, GiveNoVerdictWhileAPeerHearsMore) {
  // The rival samples the pulse of nobody who sees the holder renew.
  cut_paths([&](HostNumber host) { return watches(kRival, host) && watches(host, kHolder); });
  cluster.begin_doubt(kA);
  cluster.divert({kHolder}, kA, cluster.contents(kA), kForGood);
  const Story::Call& call = cluster.ask(kRival, image_on(kA), 2min);
  cluster.await(call);
  EXPECT_TRUE(!call.granted() || cluster.reset_at(kHolder).value_or(kForever) < call.returned);
}

// H50.
TEST_P(LoneWitnessesOfAFleet, FindTheOnlyPeerThatHearsMore) {
  leave_one_witness();
  EXPECT_TRUE(is_safe(show_a_snapshot(2min)));
}

// H40.
TEST_P(LoneWitnessesOfAFleet, BelieveThatPeerThroughARestart) {
  const HostNumber witness = leave_one_witness();
  const Story::Call& call = show_a_snapshot(2min);
  for (int turn = 0; turn < 8; ++turn) {
    cluster.wait(14s);
    cluster.kill_daemon(witness, 1s);
  }
  EXPECT_TRUE(is_safe(call));
}

// H43.
TEST_P(LoneWitnessesOfAFleet, HearFromAPeerThatWatchesOthers) {
  cut_paths([&](HostNumber host) { return watches(host, kHolder); });
  EXPECT_TRUE(is_safe(show_a_snapshot(2min)));
}

// H55. Every watcher of the holder loses B as the snapshot is shown.
TEST_P(LoneWitnessesOfAFleet, HearFromAPeerThatWatchesOthersAtOnce) {
  cluster.hide(kHolder, {kC});
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  cluster.wait_for_renewal(kHolder);
  cluster.wait(cluster.world.setup().timers.renew - 500ms);
  cut_all_the_watchers();
  EXPECT_TRUE(is_safe(show_a_snapshot(4min)));
}

// The verdict has long been due, and only the watchers' word has held it up.
TEST_P(LoneWitnessesOfAFleet, HearFromThatPeerIfTheWatchersLoseTheDiskLater) {
  cut_paths([](HostNumber) { return false; });
  const Story::Call& call = show_a_snapshot(7min);
  cluster.wait(4min);
  cut_all_the_watchers();
  EXPECT_TRUE(is_safe(call));
}

TEST_P(LoneWitnessesOfAFleet, HearFromThatPeerIfTheOnlyGoodWatcherDies) {
  HostNumber other = kWitness;
  while (watches(other, kHolder)) ++other;
  HostNumber watcher = kWitness;
  while (!watches(watcher, kHolder) || !watches(other, watcher)) ++watcher;
  cut_paths([&](HostNumber host) { return host != other && host != watcher; });
  const Story::Call& call = show_a_snapshot(5min);
  cluster.wait(2min);
  cluster.kill_host(watcher);
  EXPECT_TRUE(is_safe(call));
}

TEST_P(LoneWitnessesOfAFleet, TakeADeadHostsLeaseOnceThatPeerWatches) {
  cut_paths([](HostNumber) { return false; });
  cut_all_the_watchers();
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), failover()), granted());
}

TEST_P(LoneWitnessesOfAFleet, DoNotWaitForGoodForAPeerThatNeverWatches) {
  cut_paths([](HostNumber) { return false; });
  const HostNumber witness = cut_all_the_watchers();
  keep_editing_pulses(cluster, witness, [](Pulse& pulse) { pulse.watches.reset(); });
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 13s + 3 * cluster.world.setup().timers.fence),
              granted());
}

TEST_P(LoneWitnessesOfAFleet, WaitForNobodyIfTheDiskIsDownForAll) {
  cut_paths([](HostNumber) { return false; });
  cluster.kill_host(kHolder);
  cluster.wait(static_cast<int>(GetParam() % 4) * 10s);
  cluster.kill_disk(kB);
  EXPECT_THAT(
      cluster.acquire(kRival, image_on(kA), failover() - static_cast<int>(GetParam() % 4) * 10s),
      granted());
}

TEST_P(LoneWitnessesOfAFleet, AreToldOfAHostThatHasJustJoined) {
  const HostId witness = *cluster.id_of(leave_one_witness());
  cluster.reboot(kHolder, {.host_id = cluster.id_of(kHolder)});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.wait(25s);
  const Buffer pulse = cluster.contents(kA).read(cluster.layout().pulse(witness, 0), 1);
  EXPECT_TRUE(decode_pulse(sector_at(*pulse, 0)).sees.rests[*cluster.id_of(kHolder) - 1]);
}

TEST_P(LoneWitnessesOfAFleet, GoByNoOldWordOfThatPeer) {
  {
    const NoRipening no_ripening(cluster.world);
    leave_one_witness();
  }
  cluster.slow({kB}, {.latency = 8s}, kForGood);
  cluster.wait(1min);
  cluster.wait_for_renewal(kHolder);
  cluster.kill_host(kHolder);
  // The witness ends its word in its next pulse, and the judge reads that once a renewal.
  const Timers& timers = cluster.world.setup().timers;
  const Duration limit = timers.fence + unseen() + 3s + timers.renew + time_to_ripen(timers);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), limit), granted());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LoneWitnessesOfAFleet, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace tenure::sim
