// Schedules that need one defence each, and that seeds seldom or never reach. scripts/mutate names
// the defence that each of them tests.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::Not;

// The record still says "claiming" then, and is rewritten a moment later.
constexpr Point kTheGrant{Moment::kGrant, 1};

// A settled cluster, and a lease whose image is on C.
struct ImageOnC {
  explicit ImageOnC(uint64_t seed = 1) : cluster({.seed = seed, .hostility = kHostile}) {
    cluster.wait(2min);
  }

  Stage cluster;
  const std::string image = image_on(kC);
  const HostId holders_id = cluster.id_of(kHolder).value();
};

// The holder dies while its record still says "claiming", so that only a ballot looks at its area.
// When the rival wakes, that read races with one of the table, so many seeds are tried.
TEST(Defences, AnAreaThatASuccessorRewroteDoesNotExcuseTheDrain) {
  for (uint32_t seed = 0; seed < 80; ++seed) {
    const Point point{Moment::kReadSent, 1 + seed % 5};
    auto [cluster, image, id] = ImageOnC(seed);
    cluster.stall({kC}, 3min);
    cluster.wait_for_renewal(kHolder);
    cluster.wait(Link::kLongestLag);
    const Story::Call& first = cluster.ask(kHolder, image);
    cluster.upon(kHolder, kTheGrant, [&] { cluster.hide(kHolder, {kA, kB}, 2s); });
    cluster.wait(1s);
    ASSERT_TRUE(first.granted());
    cluster.reboot(kHolder, {.host_id = id});
    cluster.campaign(kHolder, "another name");
    cluster.wait(kDefaultTimers.fence - 2s);

    // Requests that come in a crowd look for no queue first.
    for (int other = 0; other < 10; ++other) cluster.campaign(kRival, std::to_string(other));
    const Story::Call& call = cluster.ask(kRival, image, 5min);
    cluster.upon(kRival, point, [&] { cluster.freeze(kRival, Part::kDaemon, 10s); });
    cluster.wait(1min);
    EXPECT_FALSE(call.result) << "seed " << seed;
  }
}

TEST(Defences, AJoinerThatSleptThroughAGrantStillInheritsItsDrain) {
  auto [cluster, image, id] = ImageOnC();
  cluster.reboot(kWitness, {.host_id = id});
  cluster.wait(1100ms);
  cluster.freeze(kWitness, Part::kDaemon, 70s);
  cluster.stall({kC}, 3min);
  ASSERT_THAT(cluster.acquire(kHolder, image), granted());
  cluster.wait(1s);
  cluster.kill_host(kHolder);

  ASSERT_TRUE(cluster.joins(kWitness, 80s));
  EXPECT_THAT(cluster.acquire(kRival, image, 1min), Not(granted()));
}

// It hears of the holder's end from the board alone, and can read the record only after that.
TEST(Defences, AJoinerThatCouldNotReadAGrantStillInheritsItsDrain) {
  auto [cluster, image, id] = ImageOnC();
  cluster.reboot(kWitness, {.host_id = id});
  cluster.wait(1min);
  cluster.fail_sectors({kWitness}, {kA, kB, kC}, {cluster.layout().record(id)},
                       kDefaultTimers.fence + 2s, Traffic::kAll);
  cluster.stall({kC}, 3min);
  ASSERT_THAT(cluster.acquire(kHolder, image), granted());
  cluster.wait(1s);
  cluster.kill_host(kHolder);

  ASSERT_TRUE(cluster.joins(kWitness, 55s));
  EXPECT_THAT(cluster.acquire(kRival, image, 1min), Not(granted()));
}

TEST(Defences, TheSuccessorToARecordThatItCannotReadInheritsEveryDrain) {
  auto [cluster, image, id] = ImageOnC();
  const Storage old_b = cluster.contents(kB);
  cluster.hide(kHolder, {kA});
  cluster.hide(kRival, {kC});
  ASSERT_THAT(cluster.acquire(kHolder, image), granted());
  // It answers reads, so it is not down, but it cannot pass a drain check.
  cluster.stall({kC}, 10min, Traffic::kWrites);
  cluster.wait(1s);
  cluster.kill_host(kHolder);
  cluster.kill_host(kRival);
  cluster.restore_disk(kB, old_b, [](HostNumber) { return 1ms; });

  cluster.reboot(kRival, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kRival));
  EXPECT_THAT(cluster.acquire(kWitness, image, 1min), Not(granted()));
}

TEST(Defences, ADiskWhoseConnectionKeepsBreakingHasNotDrained) {
  auto [cluster, image, id] = ImageOnC();
  cluster.acquire(kHolder, image);
  cluster.clients(kHolder).crash_holder(image);
  const Story::Call& call = cluster.ask(kRival, image, 1min);
  for (int second = 0; second < 10; ++second) {
    cluster.blip({kHolder, kRival}, {kC});
    cluster.wait(1s);
  }
  EXPECT_FALSE(call.result);
  EXPECT_THAT(cluster.await(call), granted());
}

// The rival's claim waits behind the holder's, whose generation is ahead of all that it has seen.
TEST(Defences, AClaimThatOutlivesADeadWinnerExceedsItsGeneration) {
  for (int number = 0; number < 8; ++number) {
    const std::string lease = fmt::format("vm-{}", number);
    Stage cluster;
    cluster.wait_for_renewal(kHolder);
    // Each request moves the holder's generations on.
    for (int other = 0; other < 50; ++other) cluster.campaign(kHolder, std::to_string(other));
    const Story::Call& first = cluster.ask(kHolder, lease);
    cluster.upon(kHolder, kTheGrant, [&] { cluster.hide(kHolder, {kA, kB, kC}); });

    const AcquireResult second = cluster.acquire(kRival, lease, 2min);
    ASSERT_TRUE(first.granted());
    EXPECT_GT(second.generation, first.result->generation);
  }
}

// The witness audits, and dies before a record of its own can pass on the generations that it saw.
TEST(Defences, AGenerationThatOnlyALostDiskHadIsStillExceeded) {
  Stage cluster({.timers = kRareRenewals});
  cluster.wait(2min);
  cluster.kill_host(kRival);
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kA});
  cluster.wait_for_renewal(kWitness);
  // B must have that pulse too, or the witness would mark it stale, and the rival could not join.
  cluster.wait(10ms);
  const Storage old_b = cluster.contents(kB);
  const NoRipening no_ripening(cluster.world);
  // Each request moves the holder's generations on.
  for (int other = 0; other < 1000; ++other) cluster.campaign(kHolder, std::to_string(other));
  const Generation lost = cluster.await(cluster.campaign(kHolder, "leader")).generation;
  cluster.kill_host(kHolder);
  cluster.restore_disk(kB, old_b, [](HostNumber) { return 1ms; });
  cluster.wait(1s);
  cluster.kill_host(kWitness);

  cluster.world.context().wall_errors[kRival] = -1h;  // So the date is no guide.
  cluster.reboot(kRival);
  EXPECT_GT(cluster.await(cluster.campaign(kRival, "leader")).generation, lost);
}

// The rival's audit hears from A before the grant, and from B after B has lost it.
TEST(Defences, AReadThatBeganBeforeADiskForgotIsNoAuditOfIt) {
  Stage cluster;
  cluster.wait(2min);
  cluster.hide(kHolder, {kC});
  cluster.slow({kC}, {.latency = 900ms}, 2s);
  cluster.hide(kRival, {kB}, 1250ms);
  cluster.blip({kRival}, {kC});
  cluster.wait(1200ms);

  const Storage old_b = cluster.contents(kB);
  cluster.hide(kRival, {kA}, 10s);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.restore_disk(kB, old_b, [](HostNumber host) { return host == kRival ? 1ms : 5000ms; });
  cluster.wait(2s);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), Not(granted()));
}

TEST(Defences, AHostPutsItsGrantBackAsSoonAsTheDiskReconnects) {
  Stage cluster;
  const Storage old_b = cluster.contents(kB);
  cluster.wait_for_renewal(kHolder);
  cluster.acquire(kHolder, "vm");
  cluster.wait(10ms);
  cluster.swap_disk(kB, old_b);
  cluster.wait(1s);

  const SectorNo area = cluster.layout().area(cluster.id_of(kHolder).value());
  EXPECT_EQ(*cluster.contents(kB).read(area, 1), *cluster.contents(kA).read(area, 1));
}

// A snapshot can fall between the two requests of one write, and then the read-back sees no loss.
TEST(Defences, AHostRewritesItsAreaAfterAReconnectionThoughItsRecordIsThere) {
  Stage cluster;
  const SectorNo area = cluster.layout().area(cluster.id_of(kHolder).value());
  const Buffer old_area = cluster.contents(kB).read(area, 1);
  cluster.wait_for_renewal(kHolder);
  cluster.acquire(kHolder, "vm");
  cluster.wait(10ms);
  Storage torn = cluster.contents(kB);
  torn.write(area, *old_area);
  cluster.swap_disk(kB, torn);
  cluster.wait(1s);

  EXPECT_EQ(*cluster.contents(kB).read(area, 1), *cluster.contents(kA).read(area, 1));
}

// Nobody waits for the lease, and the last renewal comes long after the others joined.
TEST(Defences, ADeathIsNoticedOnTimeThoughNobodyIsWaiting) {
  Stage cluster;
  cluster.acquire(kHolder, "vm");
  cluster.wait(45s);
  cluster.wait_for_renewal(kHolder);
  cluster.kill_host(kHolder);
  cluster.wait(kFailover);

  EXPECT_THAT(cluster.acquire(kRival, "vm"), granted());
}

// A goes down before anybody has compared B with it, so time alone must not restore B's vote.
TEST(Defences, ADiskThatIsKnownToHaveForgottenIsNeverTrustedBlind) {
  Stage cluster;
  const Storage old_b = cluster.contents(kB);
  cluster.hide(kHolder, {kC});
  cluster.wait(2min);
  cluster.acquire(kHolder, "vm");
  cluster.kill_host(kHolder);
  cluster.kill_disk(kA);
  cluster.swap_disk(kB, old_b);

  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 5min), Not(granted()));
  cluster.start_disk(kA);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 5min), granted());
}

// No running host has written to B, so none can notice by itself that B has lost something.
TEST(Defences, ARepairedDiskIsNeverTrustedBlind) {
  Stage cluster;
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.swap_disk(kB, cluster.world.blank_disk());
  ASSERT_TRUE(cluster.start_all());
  ASSERT_TRUE(cluster.repair(kWitness, kB, true));
  cluster.wait(2s);
  cluster.kill_disk(kA);

  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 5min), Not(granted()));
  cluster.start_disk(kA);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 5min), granted());
}

// Nobody will ever rewrite it.
TEST(Defences, ABadRecordOfAnUnusedIdStopsNoAcquireWhileADiskIsDown) {
  Stage cluster;
  cluster.wait(10min);
  cluster.corrupt(kB, cluster.layout().record(cluster.unused_id()));
  cluster.kill_disk(kA);

  const NoRipening no_ripening(cluster.world);
  const Story::Call& call = cluster.ask(kHolder, image_on(kC));
  cluster.wait(1s);
  EXPECT_TRUE(call.granted());
}

TEST(Defences, AStatusGoesRoundADiskThatStallsUnderItsRead) {
  Stage cluster;
  cluster.wait(1min);
  cluster.when(kHolder, Moment::kReadSent, [&](DiskNumber disk) { cluster.stall({disk}, 1min); });
  const Instant asked = cluster.now();
  EXPECT_EQ(cluster.view(kHolder, {"vm"}).problem, "");
  EXPECT_LT(cluster.now() - asked, 1s);
}

TEST(Defences, AnAcquireGoesRoundADiskThatStallsUnderItsRead) {
  Stage cluster;
  cluster.wait(1min);
  const Story::Call& call = cluster.ask(kHolder, "vm");
  cluster.when(kHolder, Moment::kReadSent, [&](DiskNumber disk) { cluster.stall({disk}, 1min); });
  cluster.wait(Link::kLongestLag + kRipe + 200ms);
  EXPECT_TRUE(call.granted());
}

}  // namespace
}  // namespace tenure::sim
