// A host that has just started casts no ballot until it knows that its disks are no old copies.

#include "sim/stories/restored_together.h"
#include "sim/stories/retiming.h"

namespace tenure::sim {
namespace {

class RestoredMajority : public RestoredTogether {};
INSTANTIATE_TEST_SUITE_P(Disks, RestoredMajority, testing::Values(3, 5));

// Q1.
TEST_P(RestoredMajority, ARivalThatHasJustStartedWaitsForTheHostsThatTheCopiesShow) {
  cluster.kill_host(kRival);
  cluster.wait(1min);
  take_copies();
  cluster.wait(1min);
  ASSERT_THAT(ask(kHolder, {}), granted());
  restore();
  cluster.world.start(kRival);
  EXPECT_THAT(ask(kRival, {.wait = 3min}), testing::Not(granted()));
}

// Q1.
TEST_P(RestoredMajority, ABriefBreakHidesNoRenewalThatEndsALongCut) {
  ASSERT_THAT(ask(kHolder, {}), granted());
  cluster.cut({kHolder}, cluster.world.all_disks(), Cut::kHoldRequests, 20s);
  cluster.wait(19s);
  cluster.freeze(kRival, Part::kDaemon, 3s);
  cluster.wait(50ms);
  take_copies();
  cluster.wait(2500ms);
  restore(kForGood, 10ms);
  cluster.wait(1s);
  ask(kRival, {.wait = 3min});
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

// Q1.
TEST_P(RestoredMajority, ARivalWaitsThoughTheDisksAreBackAtOnce) {
  cluster.wait_for_renewal(kRival);
  cluster.wait(50ms);
  take_copies();
  ASSERT_THAT(ask(kHolder, {}), granted());
  restore(8s, 10ms);
  EXPECT_THAT(ask(kRival, {.wait = 3min}), testing::Not(granted()));
}

// Each sees the other renew.
TEST(RestoredDisks, LetNoNewcomerTakeAnothersWord) {
  Stage cluster;
  for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
  cluster.wait(1min);
  const std::vector copies{cluster.contents(kA), cluster.contents(kB), cluster.contents(kC)};
  cluster.wait(1min);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  for (const DiskNumber disk : {kA, kB, kC}) cluster.swap_disk(disk, copies[disk]);
  cluster.hide(kHolder, {kA, kB, kC}, 25s);
  for (const HostNumber host : {kWitness, kRival}) {
    cluster.wait(4s);
    cluster.world.start(host);
  }
  EXPECT_THAT(cluster.acquire(kRival, "vm", 3min), testing::Not(granted()));
}

TEST_P(RestoredMajority, ANewcomersNextDaemonWaitsToo) {
  cluster.kill_host(kRival);
  cluster.wait(1min);
  take_copies();
  cluster.wait(1min);
  ASSERT_THAT(ask(kHolder, {}), granted());
  restore(20s);
  cluster.world.start(kRival);
  cluster.wait(2s);
  cluster.kill_daemon(kRival, 10ms);
  cluster.wait(2s);
  EXPECT_THAT(ask(kRival, {.wait = 3min}), testing::Not(granted()));
}

// The holder goes on writing to its image, where its last writes are held.
TEST_P(RestoredMajority, ANewcomerOutlastsAHoldersLastWrites) {
  cluster.kill_host(kRival);
  cluster.wait(1min);
  take_copies();
  cluster.wait(1min);
  ASSERT_THAT(ask(kHolder, {.write_every = 100ms}), granted());
  const Range own = Range::between(Layout::kHeaders.first, cluster.layout().sectors());
  cluster.fail_sectors({kHolder}, cluster.world.all_disks(), own, kForGood, Traffic::kAll);
  restore(0s, 10ms);
  cluster.world.start(kRival);
  cluster.wait(20s);
  cluster.cut({kHolder}, cluster.world.all_disks(), Cut::kHoldRequests, kForGood);
  EXPECT_THAT(ask(kRival, {.wait = 28s, .write_every = 100ms}), granted());
}

// The wall clocks are right.
TEST_P(RestoredMajority, GenerationsRiseThoughTheCopiesShowHostsThatRan) {
  cluster.wait(1min);
  take_copies();
  cluster.wait(10min);
  const Generation first = ask(kHolder, {}).generation;
  const HostId id = cluster.unused_id();
  for (const HostNumber host : {kHolder, kRival}) cluster.kill_host(host);
  cluster.wait(1min);
  restore(0s);
  cluster.world.start(kRival, {.host_id = id});
  EXPECT_GT(ask(kRival, {.wait = 3min}).generation, first);
}

// T605. The hosts that the copies show have their verdicts well before the longest span is over.
TEST(RestoredDisks, LetNoGenerationFallThoughTheirHostsHadShortSpans) {
  RetimedStage cluster;
  cluster.start_to_set("fast");
  cluster.wait(5min);
  const std::vector copies{cluster.contents(kA), cluster.contents(kB), cluster.contents(kC)};
  cluster.wait(10min);
  const Generation first = cluster.acquire(kHolder, "vm").generation;
  const HostId id = cluster.unused_id();
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.wait(1min);
  for (const DiskNumber disk : {kA, kB, kC}) cluster.swap_disk(disk, copies[disk]);
  cluster.wait(kReconnect);
  cluster.world.start(kRival, {.host_id = id});
  EXPECT_GT(cluster.acquire(kRival, "vm", 3min).generation, first);
}

TEST(Newcomer, IsGrantedWithinTwoRenewalsOfARunningPeer) {
  for (const uint32_t hosts : {3, 60}) {
    Stage cluster({.hosts = hosts});
    cluster.kill_host(kRival);
    cluster.wait(1min);
    cluster.world.start(kRival);
    const Instant started = cluster.now();
    cluster.wait(200ms);
    EXPECT_THAT(cluster.acquire(kRival, "vm"), granted());
    EXPECT_LT(cluster.now() - started, 2500ms);
  }
}

TEST(Newcomer, SaysWhyItWaitsAfterAPowerLoss) {
  Stage cluster;
  const HostId id = cluster.unused_id();
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
  cluster.world.start(kRival, {.host_id = id});
  const Instant started = cluster.now();
  cluster.wait(200ms);
  EXPECT_THAT(cluster.acquire(kRival, "vm").reason, HasSubstr("has just started"));
  EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), granted());
  EXPECT_LT(cluster.now() - started, kDefaultTimers.longest_fence() + 3s);
}

// T202.
TEST(FrozenJoiner, GrantsNothingThroughSnapshotsThatAgedMeanwhile) {
  for (Duration phase = 50ms; phase < 1s && !HasFailure(); phase += 20ms) {
    Stage cluster({.seed = static_cast<uint64_t>(phase / 1ms), .hosts = 5, .disks = 5});
    cluster.kill_host(kRival);
    cluster.slow({3, 4}, {.latency = 40ms}, kForGood);
    cluster.wait(1min);
    for (const DiskNumber disk : {kA, kB, kC})
      cluster.divert({kRival}, disk, cluster.contents(disk), kForGood);
    cluster.world.start(kRival);
    cluster.wait(phase);
    cluster.freeze(kRival, Part::kDaemon, 6s);
    // The simulator objects if both are granted.
    cluster.acquire(kRival, "vm", 15s);
    cluster.acquire(kHolder, "vm", 1s);
  }
}

}  // namespace
}  // namespace tenure::sim
