// Ballots pass over a disk that is far or silent, but only while every host uses the others.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::Not;

double seconds_to_acquire(Stage& stage, HostNumber host, const std::string& lease) {
  const Instant asked = stage.now();
  const Story::Call& call = stage.ask(host, lease);
  EXPECT_THAT(stage.await(call), granted());
  return to_seconds(call.returned - asked);
}

TEST(Laggards, APausedArrayCostsNoWaitAfterTwoSeconds) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Stage stage({.seed = seed, .hosts = seed == 1 ? 70U : 3U});
    const NoRipening no_ripening(stage.world);
    stage.wait(15s + seed * 50ms);
    stage.stall({kB}, 7s);
    stage.wait(2s);
    for (const HostNumber host : stage.world.all_hosts())
      EXPECT_LT(seconds_to_acquire(stage, host, std::to_string(host)), 0.02) << seed;
  }
}

TEST(Laggards, AreNotSurveyedByEveryHostAtOnceIfTheOtherArraysAreBusy) {
  for (const Duration latency : {40ms, 60ms}) {
    Stage stage({.hosts = 40, .ids = 1200});
    stage.slow({kA, kB, kC}, {.latency = latency}, kForGood);
    stage.wait(30s);
    stage.world.array(kA).take_io();
    stage.stall({kB}, 4s);
    stage.wait(4s);
    const uint64_t survey = 2 * stage.layout().host_ids * kSectorBytes;
    EXPECT_LT(stage.world.array(kA).take_io().read_bytes, 8 * survey) << latency.count();
  }
}

TEST(Laggards, StayPassedOverWhileTheOtherArraysAreBusy) {
  for (const bool is_down : {false, true}) {
    Stage stage({.hosts = 40, .ids = 1200});
    stage.wait(30s);
    if (is_down) stage.kill_disk(kC);
    stage.slow({kC}, {.latency = 800ms}, kForGood);
    stage.wait(15s);
    stage.slow({kA, kB}, {.latency = 60ms}, kForGood);
    stage.wait(5s);
    stage.world.array(kA).take_io();
    stage.wait(6s);
    const uint64_t survey = 2 * stage.layout().host_ids * kSectorBytes;
    EXPECT_LT(stage.world.array(kA).take_io().read_bytes, 12 * survey) << is_down;
    for (const HostNumber host : stage.world.all_hosts())
      EXPECT_LT(seconds_to_acquire(stage, host, std::to_string(host)), 0.8) << is_down;
  }
}

TEST(Laggards, AFirstLeaveHidesNoGrantOfAHostOnYoungSnapshots) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Stage stage({.seed = seed, .hosts = 4});
    stage.wait(1min);
    stage.slow({kC}, {.latency = 40ms}, kForGood);
    stage.wait(1s + seed * 100ms);
    for (const DiskNumber disk : {kA, kB})
      stage.divert({kRival}, disk, stage.contents(disk), kForGood);
    stage.wait(kReconnect);
    const Story::Call& stray = stage.ask(kRival, "vm", 20s);
    stage.await(stray);
    stage.wait(500ms);
    const Story::Call& holder = stage.ask(kHolder, "vm");
    stage.await(holder);
    EXPECT_FALSE(stray.granted() && holder.granted()) << seed;
  }
}

// T420.
TEST(Laggards, AFirstLeaveHidesNoGrantOfADaemonThatRestartsOntoYoungSnapshots) {
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    Stage stage({.seed = seed, .hosts = 4});
    stage.wait(1min);
    stage.slow({kC}, {.latency = 40ms}, kForGood);
    stage.wait(1s + seed % 20 * 100ms);
    stage.kill_daemon(kRival, 10ms);
    for (const DiskNumber disk : {kA, kB})
      stage.divert({kRival}, disk, stage.contents(disk), kForGood);
    stage.wait(kReconnect);
    // The simulator objects if both are granted.
    stage.acquire(kRival, "vm", 20s);
    stage.wait(500ms);
    stage.acquire(kHolder, "vm");
  }
}

// T420. No disk is far yet as the rival asks.
TEST(Laggards, ALaterLeaveHidesNoGrantOfAHostOnYoungSnapshots) {
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    Stage stage({.seed = seed, .hosts = 4, .allows_no_wwid = true});
    stage.wait(1min + seed * 25ms);
    if (seed % 2 == 0) stage.kill_daemon(kRival, 10ms);
    for (const DiskNumber disk : {kA, kB})
      stage.divert({kRival}, disk, stage.contents(disk), kForGood);
    stage.wait(kReconnect);
    const Story::Call& stray = stage.ask(kRival, "vm", 20s);
    stage.wait(100ms);
    stage.slow({kC}, {.latency = 400ms}, kForGood);
    stage.wait(2s);
    const Story::Call& holder = stage.ask(kHolder, "vm");
    stage.await(holder);
    stage.await(stray);
    EXPECT_FALSE(stray.granted() && holder.granted()) << seed;
  }
}

struct FarArray : testing::TestWithParam<uint64_t> {
  FarArray() {
    stage.slow({kC}, {.latency = 40ms}, kForGood);
    stage.wait(1min + GetParam() * 270ms);
  }

  // The holder, which lacks B, is granted on A and C. A loses that, and breaks no connection.
  void expect_a_rollback_to_be_caught() {
    const Storage old = stage.contents(kA);
    ASSERT_THAT(stage.acquire(kHolder, "vm", 10s), granted());
    stage.wait(10ms);
    stage.begin_doubt(kA);
    stage.contents(kA) = old;
    EXPECT_THAT(stage.acquire(kRival, "vm"), Not(granted()));
  }

  void show_the_rival_snapshots() {
    for (const DiskNumber disk : {kA, kB})
      stage.divert({kRival}, disk, stage.contents(disk), kForGood);
  }

  Stage stage{{.seed = GetParam(), .hosts = 4}};
};

TEST_P(FarArray, CostsNoRoundTripOnceADeadHostHasItsVerdict) {
  stage.kill_host(kWitness);
  stage.wait(kFailover + 3s);
  for (int lease = 0; lease < 200; ++lease) {
    ASSERT_LT(seconds_to_acquire(stage, kHolder, std::to_string(lease)), 0.005) << lease;
    stage.wait(200ms);
  }
}

TEST_P(FarArray, IsReadOnceAPeerLacksAnother) {
  stage.hide(kHolder, {kB});
  stage.wait(6s);
  expect_a_rollback_to_be_caught();
}

TEST_P(FarArray, IsReadOnceAPeerHasLostAnotherWhileFrozen) {
  const Duration frozen = 2s + static_cast<int>(GetParam()) * 1s;
  stage.hide(kHolder, {kB});
  stage.freeze(kHolder, Part::kDaemon, frozen);
  stage.wait(std::max<Duration>(frozen, 6s));
  expect_a_rollback_to_be_caught();
}

// R951. B's answer waits through the freeze, so B seems to be a slow disk and not a lost one.
TEST_P(FarArray, IsReadOnceAPeerHasLostAnotherThatItsFreezeMadeLookSlow) {
  stage.wait_for_renewal(kHolder);
  stage.wait(900ms);
  stage.upon(kHolder, {Moment::kReadServed, 1}, [] {});
  stage.upon(kHolder, {Moment::kWriteLanded, 2}, [this] {
    stage.hide(kHolder, {kB});
    stage.freeze(kHolder, Part::kDaemon, 3s);
  });
  stage.wait(6s);
  expect_a_rollback_to_be_caught();
}

TEST_P(FarArray, IsReadBeforeAJoinerThatLacksAnotherIsGranted) {
  stage.kill_host(kHolder);
  stage.wait(1min);
  stage.hide(kHolder, {kB});
  stage.world.start(kHolder);
  ASSERT_TRUE(stage.joins(kHolder));
  expect_a_rollback_to_be_caught();
}

// R270.
TEST_P(FarArray, IsReadBeforeSuchAJoinerIsGrantedThoughAFreezeMadeEveryDiskLookFar) {
  stage.kill_host(kHolder);
  stage.wait(1min);
  stage.hide(kHolder, {kB});
  stage.world.start(kHolder);
  ASSERT_TRUE(stage.joins(kHolder));
  stage.upon(kHolder, {Moment::kWriteSent, 1},
             [this] { stage.freeze(kHolder, Part::kDaemon, 200ms); });
  expect_a_rollback_to_be_caught();
}

TEST_P(FarArray, IsPassedOverAgainOnceThatPathIsBack) {
  stage.hide(kHolder, {kB}, 10s);
  stage.wait(25s);
  EXPECT_LT(seconds_to_acquire(stage, kRival, "vm"), 0.005);
}

TEST_P(FarArray, KeepsAHostOnYoungSnapshotsOfTheOthersOut) {
  show_the_rival_snapshots();
  stage.wait(500ms);
  ASSERT_THAT(stage.acquire(kHolder, "vm", 10s), granted());
  EXPECT_THAT(stage.acquire(kRival, "vm", 20s), Not(granted()));
}

TEST_P(FarArray, HidesNoGrantOfAHostOnYoungSnapshotsOfTheOthers) {
  show_the_rival_snapshots();
  stage.wait(kReconnect);
  const Story::Call& stray = stage.ask(kRival, "vm", 20s);
  stage.await(stray);
  const Story::Call& holder = stage.ask(kHolder, "vm");
  stage.await(holder);
  EXPECT_FALSE(stray.granted() && holder.granted());
}

INSTANTIATE_TEST_SUITE_P(Runs, FarArray, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace tenure::sim
