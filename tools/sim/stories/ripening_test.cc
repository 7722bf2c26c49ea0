// R524. The only disk that two hosts share loses a grant, and breaks no connection.

#include "protocol/layout/notices.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::Not;

// The holder reaches A and B, and the rival A and C. No third host is there to catch the loss.
class Apart : public Stage {
 public:
  explicit Apart(Setup setup = {}, Duration since = 2min) : Stage(two_hosts(setup)) {
    wait(2min);
    hide(kHolder, {kC});
    hide(kRival, {kB});
    wait(since);
    old_ = contents(kA);
  }

  void copy_a() { old_ = contents(kA); }
  void roll_a_back() { roll_back_unseen(kA, *old_); }
  // The holder can no longer write its claim again, but runs on until its expiry.
  void lose_the_grant() {
    ASSERT_THAT(acquire(kHolder, lease, 1min), granted());
    wait(10ms);
    hide(kHolder, {kA});
    roll_a_back();
  }
  void expect_no_grant_before_the_reset() {
    const Call& call = ask(kRival, lease, 5min);
    await(call);
    if (call.granted()) EXPECT_LT(reset_at(kHolder).value_or(now()), call.returned);
  }

  std::string lease = image_on(kA);

 private:
  static Setup two_hosts(Setup setup) {
    setup.hosts = 2;
    setup.hostility = kHostile;
    return setup;
  }

  std::optional<Storage> old_;
};

TEST(RipeClaims, OutliveARollbackOfTheOnlySharedDisk) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Apart cluster({.seed = seed});
    ASSERT_THAT(cluster.acquire(kHolder, "vm", 10s), granted());
    cluster.wait(10ms);
    cluster.roll_a_back();
    EXPECT_THAT(cluster.acquire(kRival, "vm"), Not(granted())) << seed;
  }
}

TEST(RipeClaims, OutliveItThoughTheirHolderFallsSilent) {
  for (const Timers& timers : {kDefaultTimers, kRareRenewals}) {
    for (const Duration since : {0ms, 600ms, 120'000ms}) {
      Apart cluster({.timers = timers}, since);
      cluster.lose_the_grant();
      cluster.expect_no_grant_before_the_reset();
    }
  }
}

TEST(RipeClaims, OutliveItWithACacheAndOnFiveDisks) {
  Apart cached({.grouping = kTinyGroups});
  cached.lose_the_grant();
  cached.expect_no_grant_before_the_reset();

  Apart five({.disks = 5});
  five.hide(kHolder, {3});
  five.hide(kRival, {4});
  five.wait(1min);
  five.copy_a();
  five.lose_the_grant();
  five.expect_no_grant_before_the_reset();
}

// The rollback falls between two pulses. A later write covers the loss of the record.
TEST(RipeClaims, AreWrittenAgainAfterARollbackThatErasesNoPulse) {
  for (const Grouping grouping : {Grouping(), kTinyGroups}) {
    Apart cluster({.grouping = grouping});
    cluster.wait_for_renewal(kHolder);
    cluster.wait(1ms);
    cluster.copy_a();
    const Story::Call& first = cluster.ask(kHolder, "vm", 10s);
    cluster.wait(20ms);
    cluster.roll_a_back();
    const Story::Call& second = cluster.ask(kRival, "vm", 10s);
    cluster.ask(kHolder, "other");
    cluster.wait(20s);
    EXPECT_FALSE(first.granted() && second.granted());
  }
}

// The rival sends no pulse that the rollback could erase. Nor does it see the holder's last ones.
TEST(RipeClaims, OutliveARollbackWhileTheRivalIsFrozen) {
  for (const Duration frozen : {4s, 9s, 20s}) {
    for (const DiskNumber image : {kA, kB}) {
      Apart cluster;
      cluster.lease = image_on(image);
      cluster.wait_for_renewal(kRival);
      cluster.wait(10ms);
      cluster.freeze(kRival, Part::kDaemon, frozen);
      cluster.copy_a();
      cluster.wait(frozen - kRipe - 100ms);
      cluster.lose_the_grant();
      cluster.expect_no_grant_before_the_reset();
    }
  }
}

// The rival asks while the holder runs, or once it has its verdict and there is leave.
TEST(RipeClaims, KeepAHiddenHoldersImageUntilItsArrayHasDrained) {
  for (const Duration later : {0s, 90s}) {
    Apart cluster;
    cluster.lease = image_on(kB);
    cluster.freeze(kRival, Part::kDaemon, 9s);
    cluster.wait(1s);
    cluster.copy_a();
    cluster.lose_the_grant();
    cluster.wait(later);
    EXPECT_THAT(cluster.acquire(kRival, cluster.lease, 3min), Not(granted()));
  }
}

// The holder goes on renewing, but can neither write its record again nor mark the disk.
TEST(RipeClaims, OutliveThatThoughTheirHolderCanOnlyRenew) {
  Apart cluster;
  cluster.wait_for_renewal(kRival);
  cluster.wait(10ms);
  cluster.freeze(kRival, Part::kDaemon, 5s);
  cluster.copy_a();
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 1min), granted());
  cluster.wait(1s);
  cluster.hold_up(kHolder, cluster.layout().table());
  cluster.roll_a_back();
  EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), Not(granted()));
}

// The next pulse goes over the one that has just been read back.
TEST(RipeClaims, AreNotLostBetweenARarePulseAndItsReadBack) {
  Apart cluster({.timers = kRareRenewals});
  ASSERT_THAT(cluster.acquire(kHolder, cluster.lease, 1min), granted());
  cluster.wait_for_renewal(kRival);
  cluster.wait(kRareRenewals.renew - 3ms);
  cluster.hide(kHolder, {kA});
  cluster.roll_a_back();
  cluster.wait(1s);
  EXPECT_EQ(cluster.state_of(kA, kRival), DiskState::kStale);
}

// C is far, so the holder has leave to pass over it, and does not yet know of either lost path.
TEST(RipeClaims, OutlastAPeersLeaveToPassOverAFarDisk) {
  Stage cluster({.hosts = 2, .hostility = kHostile});
  cluster.slow({kC}, {.latency = 30ms}, kForGood);
  cluster.wait(2min);
  cluster.wait_for_renewal(kHolder);
  cluster.wait(50ms);
  const Storage old = cluster.contents(kA);
  cluster.hide(kHolder, {kC});
  cluster.cut({kRival}, {kB}, Cut::kErrors, kForGood);
  const Instant asked = cluster.now();
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  ASSERT_LT(cluster.now() - asked, 20ms);
  cluster.hide(kHolder, {kA});
  cluster.roll_back_unseen(kA, old);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 20s), Not(granted()));
}

// The holder has long lacked C, which the rival has. It is granted until it hears of the rival's
// loss.
TEST(RipeClaims, OutlastAPeersLeaveToPassOverALostDisk) {
  for (const Grouping grouping : {Grouping(), kTinyGroups}) {
    for (Duration later = 0s; later < 7s; later += 700ms) {
      Stage cluster({.hosts = 2, .hostility = kHostile, .grouping = grouping});
      cluster.wait(2min);
      cluster.hide(kHolder, {kC});
      cluster.wait(20s);
      cluster.cut({kRival}, {kB}, Cut::kErrors, kForGood);
      cluster.wait(later);
      const Storage old = cluster.contents(kA);
      const Story::Call& first = cluster.ask(kHolder, "vm");
      cluster.wait(20ms);
      ASSERT_TRUE(later > 0s || first.granted());
      cluster.hide(kHolder, {kA});
      cluster.roll_back_unseen(kA, old);
      const AcquireResult second = cluster.acquire(kRival, "vm", 20s);
      if (first.granted()) EXPECT_THAT(second, Not(granted())) << to_seconds(later);
    }
  }
}

// A survey finds that only the holder has lost a disk, and the rival loses its own just afterwards.
TEST(RipeClaims, AreNotSparedByLeaveThatIsNew) {
  for (Duration silent = 200ms; silent < 2s; silent += 100ms) {
    Stage cluster({.hosts = 2, .hostility = kHostile});
    cluster.wait(2min);
    cluster.wait_for_renewal(kHolder);
    cluster.wait(900ms);
    cluster.hide(kHolder, {kC});
    cluster.wait(silent);
    const Instant asked = cluster.now();
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    EXPECT_GE(silent + (cluster.now() - asked), kRipe) << to_seconds(silent);
  }
}

// S181. The holder has just lost C, and the rival B.
TEST(RipeClaims, OutliveARollbackWhileEveryArrayIsSlow) {
  for (Duration phase = 0s; phase < 10s; phase += 1s) {
    Stage cluster({.hosts = 2});
    cluster.slow({kA, kB, kC}, {.latency = 1600ms}, kForGood);
    cluster.wait(1min + phase);
    const Storage old = cluster.contents(kA);
    cluster.hide(kHolder, {kC});
    ASSERT_THAT(cluster.acquire(kHolder, "vm", 2min), granted());
    cluster.hide(kHolder, {kA});
    cluster.hide(kRival, {kB});
    cluster.roll_back_unseen(kA, old);
    EXPECT_THAT(cluster.acquire(kRival, "vm"), Not(granted()));
  }
}

// S181. The holder's path is quick. The rival's pulses are too far apart to show the loss.
TEST(RipeClaims, OutliveItWhileTheRivalsOtherArrayIsCrowded) {
  Apart cluster;
  cluster.slow({kC}, {.latency = 1600ms}, kForGood);
  cluster.wait(1min);
  cluster.freeze(kRival, Part::kDaemon, 6s);
  cluster.wait(2s);
  cluster.copy_a();
  cluster.lose_the_grant();
  cluster.expect_no_grant_before_the_reset();
}

// F900. The witness vouches for A, though it has had a gap. The holder is silent by the time that
// the rival's daemon starts.
TEST(RipeClaims, OutliveARollbackJustBeforeTheRivalStarts) {
  for (const Grouping grouping : {Grouping(), kTinyGroups}) {
    for (const bool boots : {false, true}) {
      Stage cluster({.hostility = kHostile, .grouping = grouping, .ids = 8});
      cluster.wait(2min);
      if (boots) cluster.kill_host(kRival);
      cluster.wait(1min);
      cluster.hide(kHolder, {kC});
      cluster.hide(kRival, {kB});
      cluster.hide(kWitness, {kB});
      cluster.wait(1min);
      if (!boots) cluster.kill_daemon(kRival, 9s);
      cluster.freeze(kWitness, Part::kDaemon, 3500ms);
      const Storage old = cluster.contents(kA);
      ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
      cluster.hide(kHolder, {kA});
      cluster.roll_back_unseen(kA, old);
      cluster.wait(6s);
      if (boots) cluster.world.start(kRival);
      ASSERT_TRUE(cluster.joins(kRival));
      const Story::Call& call = cluster.ask(kRival, image_on(kA), 5min);
      ASSERT_THAT(cluster.await(call), granted());
      EXPECT_LT(cluster.reset_at(kHolder).value_or(cluster.now()), call.returned);
    }
  }
}

// F200. The rival trusts A, and is held up in its claim of an ID while the holder's claim ripens.
TEST(RipeClaims, OutliveARollbackWhileTheRivalIsJoining) {
  Stage cluster({.hosts = 2, .hostility = kHostile, .ids = 8});
  cluster.wait(2min);
  cluster.kill_host(kRival);
  cluster.wait(2min);
  cluster.hide(kRival, {kB});
  cluster.wait(1min);
  cluster.world.start(kRival);
  cluster.wait_for_claim(kRival);
  cluster.freeze(kRival, Part::kDaemon, 5s);

  cluster.hide(kHolder, {kC});
  const Storage old = cluster.contents(kA);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  cluster.wait(10ms);
  cluster.hide(kHolder, {kA});
  cluster.roll_back_unseen(kA, old);

  ASSERT_TRUE(cluster.joins(kRival));
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 5min), granted());
}

// F901. The holder is granted under leave, and hangs. The rival has no gap, and loses B only when
// that leave is long over. Its new daemon has never read the claim there.
TEST(RipeClaims, OutlastOldLeaveWhileItsHolderIsSilent) {
  for (const Duration later : {10s, 17s, 25s}) {
    for (const Grouping grouping : {Grouping(), kTinyGroups}) {
      Stage cluster({.hostility = kHostile, .grouping = grouping});
      cluster.wait(2min);
      cluster.hide(kHolder, {kC});
      cluster.wait(1min);
      const Storage old = cluster.contents(kA);
      const Instant asked = cluster.now();
      ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
      ASSERT_LT(cluster.now() - asked, 50ms);
      cluster.hide(kHolder, {kA, kB});
      cluster.roll_back_unseen(kA, old);
      cluster.wait(later);
      cluster.cut({kRival}, {kB}, Cut::kErrors, kForGood);
      cluster.kill_daemon(kRival, 10ms);
      cluster.wait(100ms);
      const Story::Call& call = cluster.ask(kRival, image_on(kA), 5min);
      ASSERT_THAT(cluster.await(call), granted());
      EXPECT_LT(cluster.reset_at(kHolder).value_or(cluster.now()), call.returned);
    }
  }
}

double seconds_to_grant(Stage& cluster, const Story::Call& call) {
  const Instant asked = cluster.now();
  EXPECT_THAT(cluster.await(call), granted());
  return to_seconds(call.returned - asked);
}

TEST(Ripening, CostsNothingWhileEveryRivalSharesTwoDisks) {
  for (const uint32_t disks : {1U, 3U, 5U}) {
    Stage cluster({.disks = disks});
    if (disks == 5) cluster.kill_disk(kA);
    cluster.wait(1min);
    cluster.freeze(kHolder, Part::kDaemon, 5s);
    cluster.wait(6s);
    EXPECT_LT(seconds_to_grant(cluster, cluster.ask(kHolder, "vm")), 0.02) << disks;
  }
}

TEST(Ripening, CostsNothingWhileEveryDiskIsSlow) {
  Stage cluster;
  cluster.slow({kA, kB, kC}, {.latency = 2s}, kForGood);
  cluster.wait(5min);
  EXPECT_THAT(cluster.acquire(kHolder, "vm", 1min), granted());
  EXPECT_FALSE(cluster.world.context().reached.contains("ripening: a claim waited"));
}

TEST(Ripening, EndsOnceTheDiskIsBackOrIsDeclaredGone) {
  Stage cluster;
  cluster.wait(1min);
  cluster.stall({kC}, 5s);
  cluster.wait(4s);
  EXPECT_LT(seconds_to_grant(cluster, cluster.ask(kHolder, "vm")), 1.5);

  cluster.kill_disk(kC);
  cluster.wait(1min);
  ASSERT_TRUE(cluster.declare_gone(kRival, kC));
  EXPECT_THAT(cluster.acquire(kHolder, "first"), granted());
  EXPECT_LT(seconds_to_grant(cluster, cluster.ask(kHolder, "second")), 0.02);
}

// Asks for a new name ten times a second, and returns the longest that one of them took.
double longest_wait(Stage& cluster, Duration length) {
  std::vector<std::pair<Instant, const Story::Call*>> calls;
  for (const Instant end = cluster.now() + length; cluster.now() < end; cluster.wait(100ms)) {
    const std::string lease = fmt::format("new-{}", cluster.now().count());
    calls.emplace_back(cluster.now(), &cluster.ask(calls.size() % 2, lease));
  }
  double longest = 0;
  for (const auto& [asked, call] : calls) {
    EXPECT_THAT(cluster.await(*call), granted());
    longest = std::max(longest, to_seconds(call->returned - asked));
  }
  return longest;
}

TEST(Ripening, EndsWithinSecondsOfAnArraysSilenceAndStaysOverAsItReturns) {
  for (const sim::Setup& setup :
       std::vector<sim::Setup>{{}, {.disks = 5}, {.grouping = kTinyGroups}}) {
    Stage cluster(setup);
    cluster.wait(1min);
    if (setup.disks == 5) cluster.kill_disk(4);
    cluster.stall({kC}, 40s);
    const Instant fell_silent = cluster.now();
    EXPECT_LT(longest_wait(cluster, 3s), 6);
    cluster.wait(fell_silent + 7s - cluster.now());
    EXPECT_LT(longest_wait(cluster, 1min), 0.05);
  }
}

TEST(Ripening, IsNotBegunWhileLeaveWillBeRipeSooner) {
  Stage cluster;
  cluster.wait(1min);
  cluster.kill_disk(kC);
  cluster.wait(2500ms);
  EXPECT_LT(longest_wait(cluster, 2s), to_seconds(kRipe));
  EXPECT_FALSE(cluster.world.context().reached.contains("ripening: a claim waited"));
}

// The gap is checked only once a claim needs that.
TEST(Ripening, TakesAMomentUnderLeaveAfterAnOldGap) {
  Stage cluster;
  cluster.wait(1min);
  cluster.freeze(kHolder, Part::kDaemon, 5s);
  cluster.wait(1min);
  cluster.kill_disk(kC);
  cluster.wait(10s);
  EXPECT_LT(longest_wait(cluster, 1s), 0.02);
}

// A late host may have lost another disk, so there is no leave until its verdict.
TEST(Ripening, IsAllThatADeathCostsBesideADeadArray) {
  for (const Duration later : {0s, 2s, 5s, 20s}) {
    Stage cluster;
    cluster.wait(1min);
    cluster.kill_disk(kC);
    cluster.wait(later);
    cluster.kill_host(kWitness);
    EXPECT_LT(longest_wait(cluster, 45s), later < 3s ? 6 : to_seconds(kRipe) + 0.1);
    EXPECT_LT(longest_wait(cluster, 5s), 0.05);
  }
}

// S651. A read-back that was skipped for one slow answer counted as a gap.
TEST(Ripening, TakesNoLongerIfOneAnswerIsSlowAsAHostDies) {
  Stage cluster({.hosts = 4});
  cluster.wait(1min);
  cluster.kill_disk(kC);
  cluster.wait(20s);
  cluster.slow({kA}, {.latency = 300ms}, 1500ms);
  cluster.wait(1500ms);
  cluster.kill_host(kHolder);
  cluster.wait(5s);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 10s), granted());
}

// S650. When a host is late, release 0.4.1 dates every disk.
TEST(Ripening, TakesNoSurveyOfTheLastReleaseForLeave) {
  Stage cluster;
  cluster.wait(1min);
  const Generation date = cluster.acquire(kHolder, "vm").generation;
  for (const DiskNumber disk : {kA, kB, kC}) {
    Marks marks =
        decode_marks(sector_at(*cluster.contents(disk).read(cluster.layout().marks(), 1), 0));
    std::fill_n(marks.skipped.begin(), 3, date);
    const Buffer headers =
        cluster.contents(disk).read(Layout::kHeaders.first, Layout::kHeaders.count);
    ExtentBuilder out(decode_headers(*headers).cluster.id, cluster.layout().marks());
    encode_marks(marks, out);
    cluster.contents(disk).write(cluster.layout().marks(), *out.finish().data);
  }
  cluster.kill_disk(kC);
  cluster.kill_host(kWitness);
  EXPECT_LT(longest_wait(cluster, 5s), 6);
}

// There is no leave, as while some host is late.
class OneDown : public Stage {
 public:
  explicit OneDown(Setup setup = {}) : Stage(setup) {
    world.context().defences_off.insert("a-lost-disk-gets-leave");
    wait(1min);
    kill_disk(kC);
    wait(1min);
  }
};

TEST(Ripening, TakesAsLongForAThousandClaimsAsForOne) {
  OneDown cluster;
  std::vector<std::pair<Instant, const Story::Call*>> calls;
  for (int lease = 0; lease < 1000; ++lease, cluster.wait(2ms))
    calls.emplace_back(cluster.now(), &cluster.ask(lease % 3, std::to_string(lease)));
  for (const auto& [asked, call] : calls) {
    ASSERT_THAT(cluster.await(*call), granted());
    ASSERT_NEAR(to_seconds(call->returned - asked), to_seconds(kRipe), 0.1);
  }
}

TEST(Ripening, LetsEveryKindOfRequestThrough) {
  OneDown cluster;
  const auto expect_a_ripe_grant = [&](const Story::Call& call) {
    EXPECT_NEAR(seconds_to_grant(cluster, call), to_seconds(kRipe), 0.1);
    return call.result->generation;
  };
  expect_a_ripe_grant(cluster.ask(kHolder, "brief", 100ms));
  expect_a_ripe_grant(cluster.campaign(kHolder, "leader"));
  expect_a_ripe_grant(cluster.ask(kHolder, {.lease = "base", .shared = true}));
  expect_a_ripe_grant(cluster.ask(kRival, {.lease = "base", .shared = true}));
  EXPECT_LT(seconds_to_grant(cluster, cluster.ask(kRival, {.lease = "base", .shared = true})),
            0.02);

  const Generation given = expect_a_ripe_grant(cluster.ask(kHolder, image_on(kA)));
  cluster.clients(kHolder).offer(image_on(kA), [](const auto& ask) { EXPECT_TRUE(ask); });
  cluster.wait(100ms);
  EXPECT_GT(expect_a_ripe_grant(cluster.ask(kRival, {.lease = image_on(kA), .presents = given})),
            given);
}

// A404
TEST(Ripening, IsNotSparedTheLeaseForAVote) {
  OneDown cluster;
  ASSERT_FALSE(cluster.world.context().reached.contains("ripening: a claim waited"));
  ASSERT_TRUE(cluster.remove_disk(kHolder, kC));
  EXPECT_TRUE(cluster.world.context().reached.contains("ripening: a claim waited"));
}

TEST(Ripening, TellsARivalAtOnceWhoIsTakingTheLease) {
  OneDown cluster;
  const Story::Call& first = cluster.ask(kHolder, "vm");
  cluster.wait(1s);
  const AcquireResult second = cluster.acquire(kRival, "vm");
  EXPECT_THAT(second, busy());
  EXPECT_THAT(second.reason, HasSubstr("is taking it"));
  EXPECT_FALSE(first.result);
  EXPECT_THAT(cluster.await(first), granted());
}

TEST(Ripening, NamesNoHolderThatReleasedBeforeTheWaitEnded) {
  OneDown cluster;
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  const Story::Call& call = cluster.ask(kRival, "vm", 10s);
  cluster.wait(8s);
  ASSERT_TRUE(cluster.release(kHolder, "vm"));
  EXPECT_THAT(cluster.await(call), granted());
}

TEST(Ripening, GoesOnDuringATakeoversDrainCheck) {
  OneDown cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
  const Story::Call& call = cluster.ask(kRival, image_on(kA), 2min);
  cluster.wait_for_renewal(kHolder);
  cluster.kill_host(kHolder);
  EXPECT_LT(seconds_to_grant(cluster, call), to_seconds(kFailover + kRipe));
}

// Every host checks in while the claim ripens. One that died before the stall may have come back.
TEST(Ripening, TakesLittleLongerAfterAStall) {
  OneDown cluster;
  cluster.stall({kA, kB}, 15s);
  cluster.wait(15100ms);
  EXPECT_LT(seconds_to_grant(cluster, cluster.ask(kHolder, image_on(kA))), 4);

  const Story::Call& call = cluster.ask(kRival, image_on(kA), 3min);
  cluster.wait(1min);
  cluster.kill_host(kHolder);
  cluster.wait(10s);
  cluster.stall({kA, kB}, 15s);
  EXPECT_LT(seconds_to_grant(cluster, call), to_seconds(15s + kFailover + kRipe));
}

TEST(Ripening, WaitsAfterAStallForNoHostThatDiedWellBeforeOrAfterIt) {
  for (const bool dies_first : {true, false}) {
    OneDown cluster;
    if (dies_first) cluster.kill_host(kWitness);
    cluster.wait(6s);
    cluster.stall({kA, kB}, 5s);
    cluster.wait(11s);
    if (!dies_first) cluster.kill_host(kWitness);
    EXPECT_LT(seconds_to_grant(cluster, cluster.ask(kHolder, image_on(kA))), 4);
  }
}

TEST(Ripening, SaysWhyASilentHostHoldsItUpAfterAStall) {
  OneDown cluster;
  cluster.kill_host(kWitness);
  cluster.stall({kA, kB}, 5s);
  cluster.wait(6s);
  const AcquireResult result = cluster.acquire(kHolder, "vm");
  EXPECT_THAT(result, has_outcome(Outcome::kUnavailable));
  EXPECT_THAT(result.reason, HasSubstr("cannot rule out"));
  EXPECT_THAT(cluster.acquire(kHolder, "vm", 40s), granted());
}

}  // namespace
}  // namespace tenure::sim
