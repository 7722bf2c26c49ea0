// R271. The time for which a host was frozen must not make its ballots pass over a disk.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::Not;

// A loses the holder's grant, and breaks no connection. The holder is too late to find that.
void hide_a_grant_on_a(Stage& stage) {
  const Storage old = stage.contents(kA);
  ASSERT_THAT(stage.acquire(kHolder, "vm", 10s), granted());
  stage.freeze(kHolder, Part::kDaemon, 9s);
  stage.begin_doubt(kA);
  stage.contents(kA) = old;
}

void freeze_rival_at(Stage& stage, Point point) {
  const auto freeze = [&stage](DiskNumber) { stage.freeze(kRival, Part::kDaemon, 3s); };
  stage.when(kRival, point.moment, freeze, point.nth);
}

TEST(FrozenBallot, StillReadsTheOnlyDiskThatHasAGrant) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    for (const Point point : every_step()) {
      SCOPED_TRACE(point);
      Stage stage({.seed = seed, .hosts = 4});
      if (seed % 2 == 0) stage.slow({kC}, {.latency = 40ms}, kForGood);
      stage.hide(kHolder, {kB});
      stage.wait(15s);
      hide_a_grant_on_a(stage);
      freeze_rival_at(stage, point);
      EXPECT_THAT(stage.acquire(kRival, "vm", 7s), Not(granted())) << seed;
    }
  }
}

TEST(FrozenBallot, ReadsAFarDiskWhoseAnswersHaveWaitedThroughTwoFreezes) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Stage stage({.seed = seed, .hosts = 4});
    stage.slow({kC}, {.latency = 40ms}, kForGood);
    stage.hide(kHolder, {kB});
    stage.wait(15s);
    stage.freeze_at(kRival, {Moment::kWriteSent, 3}, 3s);
    stage.wait(3s - 1ms);
    stage.freeze_at(kRival, {Moment::kWriteSent, 3}, 3s);
    stage.wait(2700ms);
    hide_a_grant_on_a(stage);
    EXPECT_THAT(stage.acquire(kRival, "vm", 7s), Not(granted())) << seed;
  }
}

// T1121.
TEST(FrozenBallot, EndsBesideAStalledDiskThoughItsHostKeepsBeingFrozen) {
  Stage stage;
  const auto stutter = [&](int times) {
    for (; times > 0; --times) {
      stage.freeze(kRival, Part::kDaemon, 2100ms);
      stage.wait(3s);
    }
  };
  stutter(3);
  stage.stall({kC}, 5min);
  const Story::Call& call = stage.ask(kRival, "vm", 1min);
  stutter(20);
  EXPECT_TRUE(call.granted());
}

// Peers pass over C. The rival is moved to snapshots of A and B, and is frozen for a moment as it
// holds its claim back. The simulator objects if it is granted the lease, and the holder is too.
void freeze_a_host_on_young_snapshots(bool allows_no_wwid) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    Stage stage({.seed = seed, .hosts = 4, .allows_no_wwid = allows_no_wwid});
    stage.slow({kC}, {.latency = 40ms}, kForGood);
    stage.wait(10s + seed * 70ms);
    for (const DiskNumber disk : {kA, kB})
      stage.divert({kRival}, disk, stage.contents(disk), kForGood);
    stage.wait(kReconnect);
    const Story::Call& stray = stage.ask(kRival, "vm", 20s);
    stage.freeze_at(kRival, every_step(5)[seed % 20], 600ms);
    stage.await(stray);
    stage.acquire(kHolder, "vm");
  }
}

// R272.
TEST(FrozenStray, OutlastsLeaveInAClusterThatAllowsNoWwid) {
  freeze_a_host_on_young_snapshots(true);
}

TEST(FrozenStray, OutlastsLeaveInAClusterThatRequiresWwids) {
  freeze_a_host_on_young_snapshots(false);
}

}  // namespace
}  // namespace tenure::sim
