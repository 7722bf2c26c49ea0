// Which writes a host may send, and which of them count.

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

using testing::Not;

// An array may queue large writes apart from small ones, where no probe would overtake them.
TEST(Writes, OfALargeAreaAreSplit) {
  constexpr uint64_t kLargest = 32 << 10;
  Stage cluster({.hosts = 1});
  cluster.wait(10s);

  std::vector<uint64_t> sizes;
  const auto measure = [&](DiskNumber disk) {
    sizes.push_back(cluster.world.array(disk).take_io().written_bytes);
  };
  for (const DiskNumber disk : {kA, kB, kC}) cluster.world.array(disk).take_io();
  for (uint32_t nth = 1; nth <= 12; ++nth)
    cluster.when(kHolder, Moment::kWriteLanded, measure, nth);
  for (int lease = 0; lease < 2000; ++lease)
    cluster.campaign(kHolder, fmt::format("{:040}", lease));
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.world.context().traps.clear();

  EXPECT_THAT(sizes, testing::Contains(kLargest));
  EXPECT_THAT(sizes, testing::Each(testing::Le(kLargest)));
}

TEST(Writes, OfARecordCountOnlyWithItsArea) {
  Stage cluster;
  const Range area{cluster.layout().area(cluster.id_of(kHolder).value())};
  cluster.fail_sectors({kHolder}, {kB, kC}, area, 1min);

  EXPECT_THAT(cluster.acquire(kHolder, "vm", 50s), Not(granted()));
  EXPECT_THAT(cluster.acquire(kHolder, "vm", 50s), granted());
}

// No drain check can pass here, and the copy that failed lands at the last moment.
struct Resending : testing::Test {
  Resending() {
    cluster.wait_for_renewal(kHolder);
    cluster.fail_sectors({kHolder}, {kB, kC}, Layout::scratch(), 30s);
    cluster.cut({kHolder}, {kB, kC}, Cut::kErrorsThatLand, 100ms);
  }

  Stage cluster{{.hostility = kHostile}};
};

TEST_F(Resending, AClaimThatFailedWaitsForNoDrainCheck) {
  EXPECT_THAT(cluster.acquire(kHolder, "vm", 2s), granted());
}

TEST_F(Resending, TheNextDaemonStillWaitsForTheCopyThatFailed) {
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 2s), granted());
  cluster.kill_daemon(kHolder, 100ms);
  cluster.wait(1s);

  EXPECT_THAT(cluster.acquire(kHolder, "other", 20s), Not(granted()));
  EXPECT_THAT(cluster.acquire(kHolder, "other", 20s), granted());
}

// An acknowledgement from the old connection can never pass a roll call.
TEST(Writes, AreMadeAgainAfterAReconnection) {
  for (const Point step : every_step(3)) {
    SCOPED_TRACE(step);
    Stage cluster;
    cluster.wait(1min);
    const Story::Call& call = cluster.ask(kHolder, "vm", 1min);
    cluster.upon(kHolder, step, [&] {
      for (const DiskNumber disk : {kA, kB, kC}) cluster.world.boot(kHolder)->sever(disk, 1us);
    });
    cluster.wait(5s);

    EXPECT_TRUE(call.granted());
  }
}

// The kernel keeps the claim on every disk after its abort, while pulses go round it.
TEST(Writes, OfAClaimThatAreStuckInTheKernelHoldUpNoRefusal) {
  Stage cluster({.hostility = {.keeps_writes = true}});
  cluster.wait(1min);
  cluster.wait_for_renewal(kHolder);
  cluster.delay_write(kHolder, {kA, kB, kC}, 25s);
  const Instant wait_ends = cluster.now() + 4s;
  EXPECT_THAT(cluster.acquire(kHolder, "vm", 4s), has_outcome(Outcome::kUnavailable));
  EXPECT_LT(cluster.now(), wait_ends + 15s);
}

// B takes the holder's claim and forgets it, and only then does A take it. The holder reads A and
// C, and is slow to notice B's break. The rival then wins on B and C, where the holder does not see
// it.
TEST(Writes, OfAClaimThatWasNeverOnTwoDisksAtOnceWinNothing) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster({.seed = seed, .hosts = 2});
    // A claim would be withdrawn at once if a quick disk fell silent.
    cluster.slow({kB}, {.latency = 20ms}, kForGood);
    cluster.wait(1min);
    cluster.wait_for_renewal(kHolder);
    cluster.wait(100ms);
    const Storage old_b = cluster.contents(kB);
    cluster.fail_sectors({kHolder}, {kC}, record_of(cluster, kHolder), 10s);
    cluster.delay_write(kHolder, {kA}, 400ms);
    const Story::Call& first = cluster.ask(kHolder, "vm", 15s);
    cluster.wait(50ms);
    cluster.restore_disk(kB, old_b, [](HostNumber host) { return host == kRival ? 1ms : 4000ms; });
    cluster.wait(300ms);
    cluster.hide(kRival, {kA}, 5s);
    cluster.wait(2s);
    cluster.fail_sectors({kHolder}, {kA, kB, kC}, record_of(cluster, kRival), 5s, Traffic::kAll);
    const Story::Call& second = cluster.ask(kRival, "vm");
    cluster.wait(20s);

    EXPECT_FALSE(first.granted() && second.granted());
  }
}

// An idle host would never write them again.
TEST(Writes, MendARecordOrAreaThatAReadBackFindsBad) {
  for (const bool area : {false, true}) {
    Stage cluster;
    const HostId id = cluster.id_of(kHolder).value();
    const SectorNo sector = area ? cluster.layout().area(id) : cluster.layout().record(id);
    cluster.acquire(kHolder, "vm");
    cluster.wait(1min);
    cluster.corrupt(kB, sector);
    cluster.wait(11s);

    EXPECT_EQ(*cluster.contents(kB).read(sector, 1), *cluster.contents(kA).read(sector, 1));
  }
}

// The rival's look finds the door open on B, and then on C. In between, the witness wins the ID on
// A and B, and B forgets that. A's answers come last.
TEST(Writes, OfAClaimCountOnlyOnTheConnectionsOfItsLook) {
  for (uint32_t trial = 0; trial < 48; ++trial) {
    SCOPED_TRACE(trial);
    Stage cluster({.seed = trial / 12});
    const std::optional<HostId> id = cluster.id_of(kRival);
    for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
    cluster.wait(2min);
    cluster.world.start(kWitness, {.host_id = id});
    cluster.freeze_at(kWitness, {Moment::kArm, 1}, 2s);
    cluster.hide(kWitness, {kC});
    const Storage old_b = cluster.contents(kB);
    const auto hold = [&](DiskNumber) {
      cluster.cut({kRival}, {kC}, Cut::kHoldReplies, 4s);
      cluster.cut({kRival}, {kA}, Cut::kHoldReplies, 5s);
    };
    cluster.world.start(kRival, {.host_id = id});
    cluster.upon(kRival, {Moment::kArm, 1},
                 [&] { cluster.when(kRival, Moment::kReadSent, hold, 1 + trial % 12); });
    cluster.wait(3s);
    cluster.hide(kWitness, {kB});
    cluster.swap_disk(kB, old_b);
    cluster.wait(15s);

    EXPECT_FALSE(cluster.id_of(kRival) && cluster.id_of(kWitness));
  }
}

// The same, but the look ends on A and C, and no later read shows the witness.
TEST(Writes, OfAClaimSkipADiskThatHasRestartedSinceItsLook) {
  Stage cluster;
  const HostId id = cluster.id_of(kRival).value();
  const auto nonce_on = [&](DiskNumber disk) {
    return stamp_of(sector_at(*cluster.contents(disk).read(cluster.layout().nonce(id), 1), 0));
  };
  for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
  cluster.wait(2min);
  cluster.world.start(kWitness, {.host_id = id});
  cluster.freeze_at(kWitness, {Moment::kArm, 1}, 3s);
  cluster.hide(kWitness, {kC});
  const Storage old_b = cluster.contents(kB);
  const Stamp old_nonce = nonce_on(kB);
  const auto hold = [&](DiskNumber) { cluster.cut({kRival}, {kA, kC}, Cut::kHoldReplies, 7s); };
  cluster.world.start(kRival, {.host_id = id});
  // The look follows a read of each header.
  cluster.upon(kRival, {Moment::kArm, 1},
               [&] { cluster.when(kRival, Moment::kReadSent, hold, 4); });
  cluster.wait(10ms);
  const Hold news{Range::between(cluster.layout().nonce(1), cluster.layout().area(1)),
                  Traffic::kAll};
  cluster.hold_sectors(kRival, {kA}, news, 20s);
  cluster.hold_sectors(kRival, {kB}, news, 6001ms);
  cluster.wait(6s);
  ASSERT_EQ(cluster.id_of(kWitness), id);
  for (const HostNumber host : {kHolder, kWitness}) cluster.hide(host, {kB});
  cluster.swap_disk(kB, old_b);
  cluster.wait(10s);

  ASSERT_NE(nonce_on(kC), old_nonce);
  EXPECT_EQ(nonce_on(kB), old_nonce);
  EXPECT_FALSE(cluster.id_of(kRival));
}

// Nothing would reset it, so it could sleep for any time with an old page in hand.
TEST(Writes, OfNoticesAreNotMadeByAHostThatWaitsForAnId) {
  Stage cluster({.hosts = 2});
  const SectorNo page = cluster.layout().notice_page(1);
  cluster.fail_sectors({kHolder}, {kA}, {page}, kForGood);
  cluster.corrupt(kA, page);
  const Bytes bad = *cluster.contents(kA).read(page, 1);
  cluster.reboot(kRival, {.host_id = cluster.id_of(kHolder)});
  cluster.wait(2min);

  EXPECT_EQ(*cluster.contents(kA).read(page, 1), bad);
}

TEST(Writes, OfProbesThatFailDrainNothing) {
  Stage cluster;
  const std::string image = image_on(kC);
  cluster.acquire(kHolder, image);
  cluster.fail_sectors({kRival, kWitness}, {kC}, Layout::scratch(), 3min);
  const Instant mended = cluster.now() + 3min;
  cluster.kill_host(kHolder);

  EXPECT_THAT(cluster.acquire(kRival, image, 5min), granted());
  EXPECT_GE(cluster.now(), mended + kQuickestDrain);
}

TEST(Writes, OfAnIdsNextHolderCountOnlyAWholeDrainAfterProbesPassAgain) {
  Stage cluster({.hostility = kHostile});
  const Instant mended = cluster.now() + 90s;
  cluster.fail_sectors(cluster.world.all_hosts(), {kB}, Layout::scratch(), 90s);
  cluster.reboot(kHolder, {.host_id = cluster.id_of(kHolder)});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.world.run_until(mended - 5s);
  cluster.hide(kHolder, {kC});

  EXPECT_THAT(cluster.acquire(kHolder, "vm", 20s), granted());
  EXPECT_GE(cluster.now(), mended + kDrain);
}

// The simulated arrays land what they hold after 2 s, whatever the cluster was formatted with.
TEST(Writes, OfADeadHolderAreGivenTheClustersOwnDrain) {
  Timers timers = *Timers::profile("default");
  timers.drain = 30s;
  Stage cluster({.timers = timers});
  cluster.acquire(kHolder, "vm", 1min);
  cluster.wait_for_renewal(kHolder);
  const Instant renewed = cluster.now();
  cluster.kill_host(kHolder);

  EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), granted());
  EXPECT_GE(cluster.now(), renewed + timers.fence + timers.drain);
}

// Probes are no steps at which to aim a fault, so this goes by the readings of the clock. The array
// may have stalled for the whole freeze.
TEST(Writes, OfADeadHolderAreNotDrainedWhileTheCheckerIsFrozen) {
  constexpr Duration kFreeze = 5s;
  constexpr Duration kLongestPause = 250ms;
  int during_the_check = 0;
  for (uint32_t nth = 1; nth <= 2000; nth += 13) {
    SCOPED_TRACE(nth);
    Stage cluster({.hosts = 1, .hostility = kHostile});
    cluster.acquire(kHolder, "vm");
    cluster.wait(1s);
    const Instant crashed = cluster.now();
    cluster.clients(kHolder).crash_holder("vm");
    const Story::Call& call = cluster.ask(kHolder, "vm", 1min);
    cluster.upon(kHolder, {Moment::kClockRead, nth},
                 [&] { cluster.freeze(kHolder, Part::kDaemon, kFreeze); });
    if (cluster.now() > crashed + kDrain - kLongestPause) break;

    ++during_the_check;
    EXPECT_THAT(cluster.await(call), granted());
    EXPECT_GE(call.returned, crashed + kFreeze + kDrain - kLongestPause);
  }
  EXPECT_GT(during_the_check, 20);
}

}  // namespace
}  // namespace tenure::sim
