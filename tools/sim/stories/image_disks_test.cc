// A takeover waits for the disks that the last holder wrote to, and for no others. A waiter keeps
// out nobody who could be granted, and status says what a lease waits for.

#include "sim/stories/stage.h"
#include "sim/stories/unlucky_draws.h"

namespace tenure::sim {
namespace {

using State = LeaseStatus::State;
using testing::Not;

DiskSet only(DiskNumber disk) { return DiskSet().set(disk); }
Ask named(const std::string& lease, Duration wait = {}) {
  return {.lease = lease, .wait = wait, .write_every = 500ms};
}
Ask unnamed(const std::string& lease, Duration wait = {}) {
  return {.lease = lease, .wait = wait, .write_every = 500ms, .names_disk = false};
}
Ask sharing(Ask ask) {
  ask.shared = true;
  return ask;
}

struct ImageDisks : testing::Test {
  explicit ImageDisks(Hostility hostility = kHostile)
      : stage({.hosts = 4, .hostility = hostility}) {
    stage.wait(2min);
  }

  AcquireResult get(HostNumber host, Ask ask) {
    return stage.await(stage.ask(host, std::move(ask)));
  }
  LeaseStatus look(const std::string& lease, HostNumber host = kWitness) {
    return stage.view(host, {lease}).leases.at(0);
  }
  void lose_array_and_holder(DiskNumber disk, Duration length = kForGood) {
    stage.stall({disk}, length);
    wakes = stage.now() + length;
    stage.wait(2s);
    stage.kill_host(kHolder);
  }

  static constexpr HostNumber kFourth = 3;
  Stage stage;
  const std::string on_a = image_on(kA);
  const std::string on_c = image_on(kC);
  Instant wakes{};
};

TEST_F(ImageDisks, ATakerThatNamesNoneWaitsOnlyForThoseOfTheLastHolder) {
  for (const std::string& lease : {on_a, on_c}) ASSERT_THAT(get(kHolder, named(lease)), granted());
  lose_array_and_holder(kC, 3min);
  EXPECT_THAT(get(kRival, unnamed(on_a, kFailover + 2 * kVerdictSlack)), granted());
  EXPECT_THAT(get(kRival, unnamed(on_c)).reason, testing::EndsWith("may still land on disk 2"));
  EXPECT_THAT(get(kRival, unnamed(on_c, 5min)), granted());
  EXPECT_GE(stage.now(), wakes + kDrain);
}

TEST_F(ImageDisks, AreInTheClaimOfAHolderThatDiesBeforeItCanMarkItHeld) {
  wakes = stage.now() + 3min;
  die_with_unmarked_claims(stage);

  EXPECT_THAT(get(kRival, unnamed(on_a, kFailover + 2 * kVerdictSlack - 1s)), granted());
  EXPECT_THAT(get(kRival, unnamed(on_c, 5min)), granted());
  EXPECT_GE(stage.now(), wakes + kDrain);
}

TEST_F(ImageDisks, AreEveryDiskIfTheDeadHostsAreaIsOlderThanItsRecord) {
  ASSERT_THAT(get(kHolder, named(on_a)), granted());
  stage.wait(1s);
  const SectorNo area = stage.layout().area(*stage.id_of(kHolder));
  const Buffer without_on_c = stage.contents(kA).read(area, 1);
  ASSERT_THAT(get(kHolder, named(on_c)), granted());
  lose_array_and_holder(kC, 3min);
  stage.wait(1s);
  for (const DiskNumber disk : {kA, kB}) stage.contents(disk).write(area, *without_on_c);

  EXPECT_THAT(get(kRival, unnamed(on_c, 5min)), granted());
  EXPECT_GE(stage.now(), wakes + kDrain);
}

TEST_F(ImageDisks, AreEveryDiskIfTheDeadHostsAreaCannotBeRead) {
  for (const std::string& lease : {on_a, on_c}) ASSERT_THAT(get(kHolder, named(lease)), granted());
  const SectorNo area = stage.layout().area(*stage.id_of(kHolder));
  lose_array_and_holder(kC, 3min);
  stage.wait(1s);
  for (const DiskNumber disk : {kA, kB}) stage.corrupt(disk, area);

  EXPECT_THAT(get(kRival, named(on_a, 1min)), granted());
  EXPECT_EQ(look(on_c).state, State::kDraining);
  EXPECT_THAT(get(kRival, unnamed(on_c, 5min)), granted());
  EXPECT_GE(stage.now(), wakes + kDrain);
}

TEST_F(ImageDisks, AreEveryDiskIfTheDeadHostAnswersForAnEarlierHolderOfItsId) {
  ASSERT_THAT(get(kHolder, named(on_c)), granted());
  const std::optional<HostId> id = stage.id_of(kHolder);
  lose_array_and_holder(kC, 10min);
  stage.reboot(kHolder, {.host_id = id});
  ASSERT_TRUE(stage.joins(kHolder));
  ASSERT_THAT(get(kHolder, named(on_a, 5s)), granted());
  stage.wait(1s);
  stage.kill_host(kHolder);
  stage.wait(1min);

  EXPECT_EQ(look(on_c).state, State::kDraining);
  EXPECT_THAT(get(kRival, named(on_a)), granted());
  EXPECT_THAT(get(kRival, named(on_c, 10min)), granted());
  EXPECT_GE(stage.now(), wakes + kDrain);
}

TEST_F(ImageDisks, ThatDisagreeMustAllDrain) {
  ASSERT_THAT(get(kHolder, named(on_c)), granted());
  lose_array_and_holder(kC, 3min);
  std::optional<AcquireResult> result;
  Daemon& daemon = stage.world.boot(kRival)->daemon();
  daemon.process().run([&] {
    daemon.node().acquire({on_c, 2min, only(kA)},
                          [&](AcquireResult each) { result = std::move(each); });
  });
  ASSERT_TRUE(stage.world.run_until([&] { return result.has_value(); }, 3min));
  EXPECT_EQ(result->disks, only(kC));
}

TEST_F(ImageDisks, OfAShareAreThoseOfAllItsReadersOnAHost) {
  Ask idle = sharing({.lease = on_c, .election = true});
  ASSERT_THAT(get(kHolder, idle), granted());
  ASSERT_THAT(get(kHolder, sharing(named(on_c))), granted());
  lose_array_and_holder(kC, 3min);
  EXPECT_THAT(get(kRival, unnamed(on_c, 5min)), granted());
  EXPECT_GE(stage.now(), wakes + kDrain);
}

TEST_F(ImageDisks, OfAnOfferOutliveItsGiver) {
  for (const std::string& lease : {on_a, on_c}) {
    ASSERT_THAT(get(kHolder, named(lease)), granted());
    stage.clients(kHolder).offer(lease, [](const auto& offer) { EXPECT_TRUE(offer); });
  }
  stage.wait(1s);
  lose_array_and_holder(kC, 3min);
  EXPECT_THAT(get(kRival, unnamed(on_a, kFailover + 2 * kVerdictSlack)), granted());
  EXPECT_THAT(get(kRival, unnamed(on_c)), Not(granted()));
}

// Nobody said where the image is, so a waiter that does not say either must wait for C.
struct UnmappedHolder : ImageDisks {
  UnmappedHolder() {
    generation = get(kHolder, unnamed(on_a)).generation;
    lose_array_and_holder(kC, 3min);
  }

  Generation generation = 0;
};

TEST_F(UnmappedHolder, IsFollowedOnTimeByAWaiterWhoseDisksHaveDrained) {
  const Story::Call& first = stage.ask(kRival, unnamed(on_a, 10min));
  stage.wait(kFailover + 2 * kVerdictSlack);
  EXPECT_FALSE(look(on_a).holder);
  EXPECT_THAT(get(kFourth, named(on_a)), granted());
  stage.wait(10ms);  // The grant comes before the write that marks its claim as held.
  EXPECT_EQ(look(on_a).holder.value().id, stage.id_of(kFourth));

  stage.release(kFourth, on_a);
  EXPECT_THAT(stage.await(first), granted());
  EXPECT_GE(stage.now(), wakes + kDrain);
  EXPECT_LT(stage.now(), wakes + kDrain + 2s);
}

TEST_F(UnmappedHolder, IsFollowedOnTimeWhicheverWaiterWinsFirst) {
  for (const HostNumber host : {kRival, kWitness}) stage.ask(host, unnamed(on_a, 10min));
  EXPECT_THAT(get(kFourth, named(on_a, kFailover + 2 * kVerdictSlack)), granted());
}

TEST_F(UnmappedHolder, IsFollowedByTheSecondWaiterOnOneHost) {
  stage.ask(kRival, unnamed(on_a, 10min));
  const Story::Call& second = stage.ask(kRival, named(on_a, kFailover + 2 * kVerdictSlack + 2s));
  EXPECT_THAT(stage.await(second), granted());
  stage.release(kRival, on_a);
  stage.wait(1s);
  EXPECT_THAT(get(kRival, named(on_a)), granted());
}

TEST_F(UnmappedHolder, IsFollowedByAReaderPastAWriterThatWaitsForADrain) {
  stage.ask(kRival, unnamed(on_a, 10min));
  stage.wait(kFailover + 2 * kVerdictSlack);
  EXPECT_THAT(get(kFourth, sharing(named(on_a, 1s))), granted());
}

TEST_F(UnmappedHolder, MakesARefusalNameOnlyTheDisksThatHaveNotDrained) {
  const AcquireResult refusal = get(kRival, unnamed(on_a, 1min));
  EXPECT_EQ(refusal.disks, only(kC));
  EXPECT_THAT(refusal.reason, HasSubstr("land on disk 2; no image disk was named"));
}

TEST_F(UnmappedHolder, IsShownAsDrainingUntilEveryDiskHas) {
  stage.wait(kFailover + 2 * kVerdictSlack);
  for (const std::vector<std::string>& names : {std::vector<std::string>{on_a}, {}}) {
    const LeaseStatus lease = stage.view(kWitness, names).leases.at(0);
    EXPECT_EQ(lease.state, State::kDraining);
    EXPECT_EQ(lease.undrained, only(kC));
    EXPECT_EQ(lease.last_holder.value().generation, generation);
    EXPECT_EQ(lease.waits_for, "any host's drain check of disk 2");
  }
  stage.world.run_until(wakes + 10s);
  EXPECT_EQ(look(on_a).state, State::kFree);
}

TEST_F(ImageDisks, AWinnerIsNoHolderWhileAHealthyDiskDrains) {
  ASSERT_THAT(get(kHolder, named(on_a)), granted());
  const Story::Call& call = stage.ask(kRival, named(on_a, 1min));
  stage.kill_host(kHolder);
  size_t seen_waiting = 0;
  for (; !call.result; stage.wait(50ms)) {
    const LeaseStatus lease = look(on_a);
    if (call.result) break;
    EXPECT_NE(lease.state, State::kFree);
    EXPECT_TRUE(!lease.holder || lease.holder->id != stage.id_of(kRival));
    seen_waiting += lease.claimants.size();
  }
  EXPECT_GT(seen_waiting, 0);
}

// The holder has ended on a host that cannot reach A, and its session to A lasts 20 s more.
struct CutOffHolder : ImageDisks {
  CutOffHolder() : ImageDisks({.lingering = 1, .session_life = 20s}) {}

  void crash(Ask ask, Duration cut_for = kForGood) {
    generation = get(kHolder, std::move(ask)).generation;
    stage.cut({kHolder}, {kA}, Cut::kHoldRequests, cut_for);
    stage.wait(2s);
    stage.clients(kHolder).crash_holder(on_a);
    dropped = stage.now() + 20s;
  }
  void expect_takeover_once_dropped(Duration or_later = {}) {
    const AcquireResult result = get(kRival, named(on_a, 2min));
    EXPECT_THAT(result, granted());
    EXPECT_GT(result.generation, generation);
    EXPECT_GE(stage.now(), dropped + kDrain);
    EXPECT_LT(stage.now(), dropped + kDrain + 3s + or_later);
  }

  Generation generation = 0;
  Instant dropped{};
};

TEST_F(CutOffHolder, IsFollowedOnceItsHostHasDroppedItsSessions) {
  crash(named(on_a));
  expect_takeover_once_dropped();
  EXPECT_EQ(stage.resets(), 0);
}

TEST_F(CutOffHolder, IsFollowedSoIfItWasAReader) {
  crash(sharing(named(on_a)));
  expect_takeover_once_dropped();
}

TEST_F(CutOffHolder, KeepsItsLeaseUntilThenAndSaysWhy) {
  crash(named(on_a), 15s);
  stage.wait(10s);
  const auto why = HasSubstr("to drain disk 0, or to drop its sessions to that array");
  EXPECT_THAT(get(kRival, named(on_a)).reason, why);
  for (const HostNumber host : {kHolder, kWitness}) {
    EXPECT_EQ(look(on_a, host).state, State::kDraining);
    EXPECT_THAT(look(on_a, host).waits_for, why);
  }
  // The cut heals first, and the session delivers its writes.
  EXPECT_THAT(get(kRival, named(on_a, 10s)), granted());
}

TEST_F(CutOffHolder, IsNotFollowedOnTheStrengthOfAnEarlierCheck) {
  crash(named(on_a));
  ASSERT_THAT(get(kRival, unnamed("other")), granted());
  stage.clients(kRival).crash_holder("other");
  stage.world.run_until(dropped + 1s);
  stage.stall({kA}, 10s);
  EXPECT_THAT(get(kRival, named(on_a, 1min)), granted());
  EXPECT_GE(stage.now(), dropped + 11s + kDrain);
}

TEST_F(CutOffHolder, IsFollowedByAClientThatNeverWaits) {
  crash(named(on_a));
  stage.world.run_until(dropped + 2s);
  EXPECT_EQ(get(kRival, named(on_a)).disks, only(kA));
  stage.wait(5s);
  EXPECT_THAT(get(kRival, named(on_a)), granted());
}

TEST_F(CutOffHolder, IsNamedInNoRefusalOnceAnotherHostHoldsTheLease) {
  crash(named(on_a));
  expect_takeover_once_dropped();
  const AcquireResult refusal = get(kHolder, named(on_a));
  EXPECT_THAT(refusal.reason, HasSubstr("may still land on disk 0"));
  EXPECT_FALSE(refusal.holder);
}

TEST_F(CutOffHolder, IsFollowedAfterItsDaemonRestarts) {
  crash(named(on_a));
  stage.wait(1s);
  stage.kill_daemon(kHolder, 100ms);
  expect_takeover_once_dropped(1min);
}

TEST_F(CutOffHolder, IsStillDrainedForAfterItsHostHasLeftOrDied) {
  crash(named(on_a));
  stage.world.boot(kHolder)->stop();
  stage.wait(10s);
  EXPECT_TRUE(stage.up(kHolder));
  stage.stall({kA}, 3min);
  wakes = stage.now() + 3min;
  stage.world.run_until(dropped + 10s);
  EXPECT_FALSE(stage.up(kHolder));

  // Before its ID's verdict, and after it.
  for (int look = 0; look < 2; ++look, stage.wait(1min))
    EXPECT_EQ(get(kRival, named(on_a)).disks, only(kA));
  EXPECT_THAT(get(kRival, named(on_a, 5min)), granted());
  EXPECT_GE(stage.now(), wakes + kDrain);
}

TEST_F(CutOffHolder, IsStillDrainedForAfterATakerThatWritesNothingHasHandedOver) {
  crash({.lease = on_a});
  stage.stall({kA}, 3min);
  wakes = stage.now() + 3min;
  Ask presenter = named(on_a, 5min);
  presenter.presents = get(kRival, {.lease = on_a, .wait = 10s, .election = true}).generation;
  ASSERT_GT(presenter.presents, generation);
  stage.clients(kRival).offer(on_a, [](const auto& offer) { EXPECT_TRUE(offer); });
  EXPECT_THAT(get(kFourth, presenter), granted());
  EXPECT_GE(stage.now(), wakes + kDrain);
}

TEST_F(CutOffHolder, LetsANewReaderOnItsHostShareWithANewGeneration) {
  crash(sharing(named(on_a)), 1min);
  stage.world.run_until(dropped + 1s);
  const Generation writer = get(kRival, named(on_a, 10s)).generation;
  ASSERT_GT(writer, generation);
  stage.release(kRival, on_a);
  EXPECT_EQ(get(kHolder, sharing(named(on_a))).disks, only(kA));
  EXPECT_GT(get(kHolder, sharing(named(on_a, 2min))).generation, writer);
}

TEST(Leaders, AnOfferThatWasTakenNeverNamesItsOlderTermAgain) {
  std::vector<LeaseStatus> told;
  Stage stage;
  const Generation first = stage.await(stage.campaign(kHolder, "leader")).generation;
  stage.clients(kHolder).offer("leader", [](const auto& offer) { EXPECT_TRUE(offer); });
  const Ask take{.lease = "leader", .wait = 1min, .election = true, .presents = first};
  ASSERT_THAT(stage.await(stage.ask(kRival, take)), granted());
  stage.release(kRival, "leader");

  const LeaseStatus lease = stage.view(kWitness, {"leader"}).leases.at(0);
  EXPECT_FALSE(lease.holder);
  EXPECT_EQ(lease.state, State::kEnding);
  EXPECT_THAT(lease.waits_for, HasSubstr("to close its offer"));
  Daemon& daemon = stage.world.boot(kWitness)->daemon();
  daemon.process().run([&] {
    EXPECT_TRUE(daemon.node().watch("leader", [&](const auto& status) { told.push_back(status); }));
  });
  stage.wait(10s);
  EXPECT_THAT(told, testing::ElementsAre(testing::Field(&LeaseStatus::holder, std::nullopt)));
  EXPECT_EQ(stage.view(kWitness, {"leader"}).leases.at(0).state, State::kFree);
}

// The first leader's release reaches only A, which the witness cannot read.
TEST(Leaders, AReleaseOnOneDiskNeverNamesItsOlderTermAgain) {
  Stage stage;
  stage.wait(2min);
  const Generation first = stage.await(stage.campaign(kHolder, "leader")).generation;
  stage.wait_for_renewal(kHolder);
  stage.hide(kHolder, {kB, kC}, 15s);
  stage.hide(kWitness, {kA}, 15s);
  stage.hide(kRival, {kC}, 15s);
  stage.clients(kHolder).release("leader");
  const Generation second = stage.await(stage.campaign(kRival, "leader")).generation;
  ASSERT_GT(second, first);
  stage.wait(100ms);
  ASSERT_EQ(stage.holder_of("leader", kWitness).value().generation, second);
  stage.release(kRival, "leader");
  EXPECT_FALSE(stage.holder_of("leader", kWitness));

  // Nor does a new daemon, which must first come to trust the disks without A.
  stage.hide(kHolder, {kB, kC}, 25s);
  stage.hide(kWitness, {kA}, 25s);
  stage.kill_daemon(kWitness, 500ms);
  stage.wait(22s);
  EXPECT_FALSE(stage.holder_of("leader", kWitness));
}

// The check takes eight rounds, of which two may be over when the ballot is won. Until it
// passes, another winner would only wait in this one's stead.
TEST(SlowDrain, CostsAWinnerItsClaimOnlyAfterSixSeconds) {
  for (const auto& [latency, withdraws] : {std::pair(625ms, false), std::pair(1100ms, true)}) {
    Stage cluster({.hosts = 2});  // So the rival gives the verdict, and claims at once.
    const NoRipening no_ripening(cluster.world);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
    const Story::Call& call = cluster.ask(kRival, image_on(kA), 5min);
    cluster.wait_for_renewal(kHolder);
    cluster.kill_host(kHolder);
    cluster.slow({kA}, {.latency = latency}, 5min);

    const auto& reached = cluster.world.context().reached;
    const auto time_of = [&](const char* branch) {
      while (!reached.contains(branch) && !call.result) cluster.wait(1ms);
      return cluster.now();
    };
    const Instant won = time_of("ballots: waits for a drain");
    const Duration kept = time_of("ballots: withdrew for a slow drain") - won;

    EXPECT_THAT(cluster.await(call), granted());
    EXPECT_EQ(reached.contains("ballots: withdrew for a slow drain"), withdraws);
    if (withdraws) EXPECT_NEAR(to_seconds(kept), 6.1, 0.15);
  }
}

}  // namespace
}  // namespace tenure::sim
