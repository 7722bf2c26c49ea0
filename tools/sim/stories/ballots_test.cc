// Races between claims, grants and releases.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(Ballots, OfTwoWhoClaimTogetherOneWinsAndTheOtherIsToldWho) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster({.seed = seed, .speed = {.jitter = 5ms}});
    const Story::Call* winner = &cluster.ask(0, "vm");
    const Story::Call* loser = &cluster.ask(1, "vm");
    cluster.wait(5s);
    if (loser->granted()) std::swap(winner, loser);

    ASSERT_TRUE(winner->granted());
    ASSERT_THAT(*loser->result, busy());
    EXPECT_EQ(loser->result->holder.value().id, cluster.id_of(winner->host));
  }
}

TEST(Ballots, AClaimantThatNapsAtAnyStepNeverSharesTheLease) {
  for (const Point step : every_step()) {
    SCOPED_TRACE(step);
    Stage cluster;
    const Story::Call& napper = cluster.ask(0, "vm", 20s);
    cluster.freeze_at(0, step, 5s);
    const Story::Call& rival = cluster.ask(1, "vm", 20s);
    cluster.wait(21s);
    EXPECT_NE(napper.granted(), rival.granted());
  }
}

TEST(Ballots, ALeaseIsWonAndReleasedTwiceWhileAClaimantNaps) {
  for (const Point step : every_step()) {
    SCOPED_TRACE(step);
    Stage cluster;
    const Ask briefly{.lease = "vm", .wait = 20s, .hold = 1s};
    const Story::Call& napper = cluster.ask(0, briefly);
    cluster.freeze_at(0, step, 5s);
    std::array calls{&napper, &cluster.ask(1, briefly), &cluster.ask(2, briefly)};
    cluster.wait(21s);

    ASSERT_TRUE(std::ranges::all_of(calls, &Story::Call::granted));
    std::ranges::sort(calls, {}, &Story::Call::returned);
    EXPECT_LT(calls[0]->result->generation, calls[1]->result->generation);
    EXPECT_LT(calls[1]->result->generation, calls[2]->result->generation);
  }
}

TEST(Ballots, AClaimThatLandsAfterTheWinnerReleasedGetsAHigherGeneration) {
  Stage cluster;
  cluster.delay_write(0, {kA, kB, kC}, 400ms);
  const Story::Call& slow = cluster.ask(0, "vm", 20s);
  cluster.wait(100ms);
  const Generation first = cluster.acquire(1, "vm").generation;
  cluster.release(1, "vm");
  ASSERT_FALSE(slow.result);

  EXPECT_GT(cluster.await(slow).generation, first);
}

TEST(Ballots, ALosersSlowWriteDoesNotLeaveAReleasedLeaseLookingHeld) {
  Stage cluster({.hostility = kHostile});
  cluster.delay_write(0, {kA, kB, kC}, 400ms);
  const Story::Call& slow = cluster.ask(0, "vm");
  ASSERT_THAT(cluster.acquire(1, "vm"), granted());
  ASSERT_THAT(cluster.await(slow), busy());
  cluster.release(1, "vm");

  EXPECT_FALSE(cluster.holder_of("vm", 2));
  EXPECT_THAT(cluster.acquire(2, "vm"), granted());
}

TEST(Ballots, ThirtyContendersAllGetTheirTurn) {
  Stage cluster({.hosts = 30});
  std::vector<const Story::Call*> calls;
  for (const HostNumber host : cluster.world.all_hosts()) {
    calls.push_back(&cluster.ask(host, {.lease = "vm", .wait = 10s, .hold = 10ms}));
  }
  cluster.wait(10s);
  EXPECT_TRUE(std::ranges::all_of(calls, &Story::Call::granted));
}

TEST(Ballots, AnAcquireThatIsCancelledAtAnyStepLeavesTheLeaseFree) {
  for (const Point step : every_step(4)) {
    SCOPED_TRACE(step);
    Stage cluster;
    const Clients::Call call = cluster.ask(0, "vm").id;
    cluster.upon(0, step, [] {});
    cluster.clients(0).cancel(call);
    cluster.release(0, "vm");
    EXPECT_THAT(cluster.acquire(1, "vm", 1s), granted());
  }
}

TEST(Ballots, AnAcquireThatFailsAfterItsWriteLandedLeavesTheLeaseFree) {
  Stage cluster;
  cluster.cut({0}, {kA, kB, kC}, Cut::kLoseReplies, 10s);
  ASSERT_EQ(cluster.acquire(0, "vm").outcome, Outcome::kUnavailable);

  EXPECT_THAT(cluster.acquire(1, "vm", 20s), granted());
  EXPECT_TRUE(cluster.up(0));
}

TEST(Ballots, AReleaseWhoseAnswerIsLostSucceedsAfterTheLeaseHasMovedOn) {
  Stage cluster;
  cluster.await(cluster.ask(0, {.lease = "vm"}));
  cluster.cut({0}, {kA, kB, kC}, Cut::kLoseReplies, 10s);
  ASSERT_FALSE(cluster.release(0, "vm", 1s));
  ASSERT_THAT(cluster.acquire(1, "vm"), granted());

  EXPECT_TRUE(cluster.release(0, "vm", 20s));
  EXPECT_EQ(cluster.holder_of("vm", 2).value().id, cluster.id_of(1));
}

TEST(Ballots, AReleaseAmidErrorsFreesThatLeaseAndNoOther) {
  Stage cluster;
  for (const char* lease : {"released", "kept"}) cluster.await(cluster.ask(0, {.lease = lease}));
  cluster.cut({0}, {kA, kB, kC}, Cut::kErrors, 10s);

  ASSERT_TRUE(cluster.release(0, "released", 20s));

  EXPECT_THAT(cluster.acquire(1, "released"), granted());
  EXPECT_THAT(cluster.acquire(1, "kept"), busy());
}

TEST(Ballots, TheHolderARivalAndStatusAllReportTheSameGeneration) {
  Stage cluster;
  const Generation granted = cluster.acquire(kHolder, "vm").generation;
  EXPECT_GT(granted, 0);
  EXPECT_EQ(cluster.acquire(kRival, "vm").holder.value().generation, granted);
  EXPECT_EQ(cluster.holder_of("vm", kWitness).value().generation, granted);
}

TEST(Ballots, GenerationsComeFromTheDisksAndNotFromAHostsMemory) {
  for (const bool released : {false, true}) {
    Stage cluster;
    cluster.wait(10min);
    const Generation old = cluster.acquire(kHolder, "vm").generation;
    if (released) cluster.release(kHolder, "vm");
    for (const HostNumber host : cluster.world.all_hosts()) cluster.reboot(host);

    EXPECT_GT(cluster.acquire(kRival, "vm", 2min).generation, old);
  }
}

TEST(Ballots, AHostThatDiesAtAnyStepOfAnAcquireIsOutbidAfterItsVerdict) {
  for (const Point step : every_step()) {
    SCOPED_TRACE(step);
    Stage cluster({.hostility = kHostile});
    const Story::Call& dying = cluster.ask(kHolder, "vm");
    cluster.upon(kHolder, step, [&] { cluster.kill_host(kHolder); });

    EXPECT_GT(cluster.acquire(kRival, "vm", 1min).generation,
              dying.granted() ? dying.result->generation : 0);
  }
}

// The witness has lost A, and a write of its to B has just failed, so it can write only to C.
TEST(Ballots, AHostThatCanWriteOnlyToAMinorityDoesNotClaim) {
  Stage cluster;
  cluster.wait(2min);
  cluster.cut({kWitness}, {kB}, Cut::kErrors, 100ms);
  const NoRipening no_ripening(cluster.world);
  ASSERT_THAT(cluster.acquire(kWitness, "other"), granted());
  cluster.wait(200ms);
  cluster.crash_disk(kA, 1ms, 1min);
  cluster.wait(100ms);
  const Story::Call& stuck = cluster.ask(kWitness, "vm", 1min);
  cluster.wait(10ms);

  const Instant asked = cluster.now();
  const Story::Call& call = cluster.ask(kRival, "vm", 1min);
  ASSERT_THAT(cluster.await(call), granted());
  EXPECT_LT(call.returned - asked, 100ms);
  EXPECT_FALSE(stuck.result);
}

}  // namespace
}  // namespace tenure::sim
