// Who is alive, and who has which host ID.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(Verdicts, RenewalsThatReachOneDiskKeepNoHostAlive) {
  for (const Cut cut : {Cut::kErrors, Cut::kLoseRequests, Cut::kLoseReplies}) {
    Stage cluster({.hostility = kHostile});
    cluster.acquire(kHolder, "vm");
    cluster.wait_for_renewal(kHolder);
    const Instant renewed = cluster.now();
    cluster.cut({kHolder}, {kA, kB}, cut, kForGood);

    EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), granted());
    EXPECT_LE(cluster.reset_at(kHolder).value_or(kForever), renewed + kDefaultTimers.fence);
  }
}

// The observer waits for the holder's ID, and naps past the fence time of the renewal before the
// last that it saw. Then A loses that last one unseen, and C never had it.
TEST(Verdicts, ARenewalIsIgnoredOnlyIfADiskThatHasItIsHeard) {
  Hostility with_wwids = kHostile;
  with_wwids.names_luns = true;
  Stage cluster({.timers = kRareRenewals, .hostility = with_wwids});
  cluster.acquire(kHolder, "vm");
  cluster.reboot(kRival, {.host_id = cluster.id_of(kHolder)});
  cluster.wait(2min);
  const Storage old = cluster.contents(kA);
  cluster.hide(kHolder, {kC}, 2min);
  cluster.wait(31s);  // It looks every 10 s, and has just done so.

  cluster.freeze(kRival, Part::kWholeHost, 34500ms);
  cluster.hide(kRival, {kB}, 38s);
  cluster.wait(34499ms);
  cluster.begin_doubt(kA);
  cluster.contents(kA) = old;

  EXPECT_FALSE(cluster.joins(kRival, 1min));
  EXPECT_THAT(cluster.acquire(kWitness, "vm"), busy());
}

// The same, with no witness to overrule the observer and no new pulse while it judges.
TEST(Verdicts, AlsoIfNobodyElseSpeaksForItsHost) {
  Hostility with_wwids = kHostile;
  with_wwids.names_luns = true;
  Stage cluster({.hosts = 2, .timers = kRareRenewals, .hostility = with_wwids});
  cluster.acquire(kHolder, "vm");
  cluster.reboot(kRival, {.host_id = cluster.id_of(kHolder)});
  cluster.wait(2min);
  const Storage old = cluster.contents(kA);
  cluster.hide(kHolder, {kC}, 2min);
  cluster.wait(31s);

  cluster.freeze(kRival, Part::kWholeHost, 34500ms);
  cluster.hide(kRival, {kB}, 38s);
  cluster.wait(34499ms);
  cluster.freeze(kHolder, Part::kDaemon, 5s);
  cluster.roll_back_unseen(kA, old);

  EXPECT_FALSE(cluster.joins(kRival, 1min));
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(Verdicts, ARenewalIsDatedFromItsSendingAndNotItsAnswer) {
  Stage cluster({.timers = kRareRenewals, .hostility = kHostile});
  cluster.acquire(kHolder, "vm");
  cluster.wait_for_renewal(kHolder);
  cluster.upon(kHolder, {Moment::kWriteLanded, 1},
               [&] { cluster.cut({kHolder}, {kA, kB, kC}, Cut::kHoldReplies, 20s); });
  const Instant sent = cluster.now();
  cluster.wait(1s);
  cluster.hide(kHolder, {kA, kB, kC});

  EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), granted());
  EXPECT_LE(cluster.reset_at(kHolder).value_or(kForever), sent + 44s);
}

// Every simulated clock has its own origin, and there is no wall clock to step.
TEST(Verdicts, AnObserverWithAFastClockWaitsOutAHolderWithASlowOne) {
  const Timers timers = *Timers::custom(10s, 1h);
  Stage cluster({.timers = timers});
  cluster.reboot(kHolder, {.clock_rate = 0.9995});
  cluster.reboot(kRival, {.clock_rate = 1.0005});
  ASSERT_TRUE(cluster.start_all(2h));
  ASSERT_THAT(cluster.await(cluster.campaign(kHolder, "manager")), granted());
  cluster.kill_host(kWitness);
  const Story::Call& successor = cluster.ask(kRival, {"manager", 2h, {}, {}, /*election=*/true});
  cluster.wait_for_renewal(kHolder);
  cluster.wait(10ms);

  const Instant deadline = cluster.world.boot(kHolder)->fence().deadline();
  cluster.hide(kHolder, {kA, kB, kC});
  cluster.wait(2h);

  ASSERT_TRUE(successor.granted());
  EXPECT_GT(successor.returned, deadline);
}

TEST(Verdicts, EveryHostAppliesTheTimersThatAreOnTheDisks) {
  Stage cluster({.timers = *Timers::profile("patient")});
  cluster.acquire(kHolder, "vm");
  cluster.reboot(kRival);
  cluster.hide(kHolder, {kA, kB, kC}, 65s);

  EXPECT_EQ(cluster.acquire(kRival, "vm", 3min).outcome, Outcome::kTimeout);
  EXPECT_EQ(cluster.view(kRival).timers, cluster.world.setup().timers);
}

// The observer wants the holder's ID. It has no watchdog yet, so it can sleep for any time.
TEST(Verdicts, AnObserverThatSleepsPastTheFenceTimeActsOnlyOnFreshReads) {
  for (uint32_t nth = 1; nth <= 80; ++nth) {
    SCOPED_TRACE(nth);
    Stage cluster({.timers = kRareRenewals});
    cluster.acquire(kHolder, "vm");
    cluster.wait_for_renewal(kHolder);
    cluster.cut({kHolder}, {kA, kB, kC}, Cut::kHoldRequests, 30s);
    cluster.reboot(kRival, {.host_id = cluster.id_of(kHolder)});

    cluster.freeze_at(kRival, {Moment::kReadServed, nth}, 1min);

    EXPECT_FALSE(cluster.joins(kRival, 2min));
    EXPECT_THAT(cluster.acquire(kWitness, "vm"), busy());
  }
}

TEST(Verdicts, SilenceOnOneDiskProvesNothingWhileTheOtherReadsFail) {
  for (const Cut cut : {Cut::kErrors, Cut::kLoseReplies}) {
    Stage cluster;
    cluster.acquire(kHolder, "vm");
    cluster.hide(kHolder, {kC});
    cluster.reboot(kRival, {.host_id = cluster.id_of(kHolder)});
    cluster.wait(1s);

    cluster.cut({kRival}, {kA, kB}, cut, 2min);

    EXPECT_FALSE(cluster.joins(kRival, 4min));
    EXPECT_THAT(cluster.acquire(kWitness, "vm"), busy());
  }
}

TEST(Verdicts, ANewcomerNeitherShowsNorWaitsForALongDeadHolder) {
  Stage cluster;
  cluster.acquire(kHolder, "vm");
  cluster.acquire(kHolder, "other");
  cluster.kill_host(kHolder);
  cluster.wait(1min);

  cluster.reboot(kRival);
  cluster.wait(1s);
  EXPECT_FALSE(cluster.holder_of("vm", kRival));
  EXPECT_THAT(cluster.acquire(kRival, "vm"), granted());

  // With no peer left, it waits only for its own probation.
  cluster.kill_host(kWitness);
  cluster.reboot(kRival);
  cluster.wait(1s);
  EXPECT_THAT(cluster.view(kRival, {"other"}).leases, testing::IsEmpty());
  EXPECT_THAT(cluster.acquire(kRival, "other", kDefaultTimers.longest_fence() + 2s), granted());
}

TEST(Verdicts, ALateRequestDoesNotRestartTheWaitAndALiveHolderCausesNone) {
  Stage cluster;
  cluster.acquire(kHolder, "vm");
  const Instant asked = cluster.now();
  ASSERT_THAT(cluster.acquire(kRival, "vm"), busy());
  EXPECT_LT(cluster.now(), asked + 100ms);

  cluster.kill_host(kHolder);
  cluster.wait(40s);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 7s), granted());
}

TEST(Verdicts, StatusTellsEachHostsOwnState) {
  Stage cluster({.hosts = 4});
  using State = HostStatus::State;
  const std::map<HostId, std::pair<std::string, State>> expected{
      {cluster.id_of(0).value(), {"host-0.1", State::kLive}},
      {cluster.id_of(1).value(), {"host-1.1", State::kDead}},
      {cluster.id_of(2).value(), {"host-2.1", State::kLeft}},
      {cluster.id_of(3).value(), {"host-3.1", State::kLive}}};
  cluster.kill_host(1);
  cluster.world.boot(2)->stop();
  cluster.wait(1min);

  std::map<HostId, std::pair<std::string, State>> shown;
  for (const HostStatus& host : cluster.view(0).hosts) shown[host.id] = {host.name, host.state};
  EXPECT_EQ(shown, expected);
}

TEST(HostIds, AHostThatRestartsWithItsNameAndIdIsNotItsPreviousLife) {
  Stage cluster;
  const Generation old = cluster.acquire(kHolder, "vm").generation;
  const Holder before = cluster.holder_of("vm", kRival).value();
  cluster.wait_for_renewal(kHolder);
  const Instant renewed = cluster.now();

  cluster.reboot(kHolder, {.name = before.host_name, .host_id = before.id});
  ASSERT_TRUE(cluster.joins(kHolder));

  EXPECT_GE(cluster.now(), renewed + kDefaultTimers.fence);
  EXPECT_FALSE(cluster.holder_of("vm", kRival));
  EXPECT_GT(cluster.acquire(kRival, "vm").generation, old);
}

TEST(HostIds, ACloneOfARunningHostGetsNeitherItsIdNorItsLeases) {
  Stage cluster;
  cluster.acquire(kHolder, "vm");
  const Holder original = cluster.holder_of("vm", kRival).value();

  cluster.reboot(kRival, {.name = original.host_name, .host_id = original.id});
  cluster.reboot(kWitness, {.name = original.host_name});

  EXPECT_FALSE(cluster.joins(kRival));
  EXPECT_THAT(cluster.acquire(kWitness, "vm"), busy());
}

// The rival's look finds B's door open, and waits for a second disk. Meanwhile the witness wins the
// ID on A and B, and B forgets that.
TEST(HostIds, AClaimDoesNotCountADiskThatReconnectedAfterItsLook) {
  for (uint32_t nth = 1; nth <= 8; ++nth) {
    SCOPED_TRACE(nth);
    Stage cluster;
    const std::optional<HostId> id = cluster.id_of(kRival);
    cluster.kill_host(kRival);
    cluster.kill_host(kWitness);
    cluster.wait(2min);
    cluster.world.start(kWitness, {.host_id = id});
    cluster.freeze_at(kWitness, {Moment::kArm, 1}, 2s);
    cluster.hide(kWitness, {kC});
    const Storage old = cluster.contents(kB);
    cluster.world.start(kRival, {.host_id = id});
    cluster.upon(kRival, {Moment::kArm, 1}, [&] {
      const auto hold = [&](DiskNumber) { cluster.cut({kRival}, {kA, kC}, Cut::kHoldReplies, 5s); };
      cluster.when(kRival, Moment::kReadSent, hold, nth);
    });
    cluster.wait(3s);
    cluster.hide(kWitness, {kB});
    cluster.swap_disk(kB, old);
    cluster.wait(15s);

    EXPECT_FALSE(cluster.id_of(kRival) && cluster.id_of(kWitness));
  }
}

TEST(HostIds, OfTwoClonesThatClaimOneIdOnlyOneJoinsWhereverTheOtherNaps) {
  for (const Point step : every_step(12)) {
    SCOPED_TRACE(step);
    Stage cluster;
    const BootOptions clone{.name = "clone", .host_id = cluster.id_of(0)};
    for (const HostNumber host : {0, 1}) cluster.kill_host(host);
    cluster.wait(1min);

    cluster.reboot(0, clone);
    cluster.upon(0, {Moment::kArm, 1}, [] {});
    cluster.freeze_at(0, step, 3s);
    cluster.reboot(1, clone);
    cluster.wait(3min);

    EXPECT_NE(cluster.id_of(0).has_value(), cluster.id_of(1).has_value());
  }
}

TEST(HostIds, AHostThatIsStoppedAtAnyStepOfItsJoinLeavesUnarmed) {
  for (const Point step : every_step(12)) {
    SCOPED_TRACE(step);
    Stage cluster;
    cluster.reboot(0);
    cluster.upon(0, step, [] {});

    cluster.world.boot(0)->stop();
    cluster.wait(1min);

    EXPECT_FALSE(cluster.up(0));
    EXPECT_EQ(cluster.resets(), 0);
  }
}

TEST(HostIds, LeavingDoesNotHangOnADiskThatNeverAnswers) {
  Stage cluster;
  cluster.stall({kC}, kForGood);
  cluster.acquire(0, image_on(kA));

  cluster.world.boot(0)->stop();
  cluster.wait(5s);

  EXPECT_FALSE(cluster.up(0));
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(HostIds, AHostThatWaitsForAnIdIsNotArmed) {
  Stage cluster;
  cluster.reboot(kRival, {.host_id = cluster.id_of(kHolder)});
  cluster.wait(5min);

  ASSERT_TRUE(cluster.up(kRival));
  EXPECT_EQ(cluster.world.boot(kRival)->fence().fires_at(), kForever);
}

TEST(HostIds, ADaemonThatRestartsUnderAWriterFreesNothingBeforeTheReset) {
  Stage cluster({.hostility = kHostile});
  cluster.acquire(kHolder, "vm");
  // With the feeder goes the proof that the next daemon is the same incarnation.
  cluster.kill_feeder(kHolder, 500ms);
  cluster.kill_daemon(kHolder, 1s);
  cluster.wait(5s);

  EXPECT_THAT(cluster.world.boot(kHolder)->daemon().fatal_error(), HasSubstr("cannot be armed"));
  EXPECT_EQ(cluster.acquire(kHolder, "vm").outcome, Outcome::kUnavailable);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 1min), granted());
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

TEST(HostIds, AWaiterWhoseHostHasExpiredIsNotGranted) {
  for (const Point step : every_step(4)) {
    SCOPED_TRACE(step);
    Stage cluster({.timers = kRareRenewals});
    cluster.wait_for_renewal(kHolder);
    const Instant expiry = cluster.now() + 38s;
    cluster.wait(9s);
    const Story::Call& call = cluster.ask(kHolder, "vm", 1min);

    cluster.upon(kHolder, step,
                 [&] { cluster.freeze(kHolder, Part::kDaemon, expiry + 50ms - cluster.now()); });
    cluster.wait(1min);

    EXPECT_FALSE(call.granted() && call.returned > expiry);
    EXPECT_THAT(cluster.acquire(kRival, "vm", 1min), granted());
  }
}

}  // namespace
}  // namespace tenure::sim
