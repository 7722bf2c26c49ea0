// A write that timed out, or whose sender died, may still land after newer ones.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// Had an old write of the holder's landed on its claim, the rival would find the lease free.
void expect_the_grant_to_last(Stage& cluster) {
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 20s), granted());
  for (int turn = 0; turn < 100; ++turn) {
    ASSERT_THAT(cluster.acquire(kRival, "vm"), busy());
    cluster.wait(200ms);
  }
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(LateWrites, ARenewalThatTimedOutDoesNotLandOnALaterGrant) {
  Stage cluster({.timers = kRareRenewals, .hostility = kHostile});
  cluster.wait_for_renewal(kHolder);
  cluster.wait(9900ms);
  cluster.delay_write(kHolder, {kA, kB, kC}, 15s);
  cluster.wait(200ms);
  expect_the_grant_to_last(cluster);
}

TEST(LateWrites, ALostConnectionEndsNoWrite) {
  Stage cluster({.hostility = kHostile});
  cluster.upon(kHolder, {Moment::kWriteSent, 1},
               [&] { cluster.delay_write(kHolder, {kA, kB, kC}, 15s); });
  cluster.wait(10ms);
  cluster.blip({kHolder}, {kA, kB, kC});
  expect_the_grant_to_last(cluster);
}

TEST(LateWrites, AWriteThatFailedLandsAnywayAndItsHostGoesOn) {
  Stage cluster({.hostility = kHostile});
  const auto id = cluster.id_of(kHolder);
  cluster.upon(kHolder, {Moment::kWriteSent, 1},
               [&] { cluster.cut({kHolder}, {kA, kB, kC}, Cut::kErrorsThatLand, 100ms); });
  cluster.wait(100ms);
  expect_the_grant_to_last(cluster);
  EXPECT_EQ(cluster.id_of(kHolder), id);
  EXPECT_EQ(cluster.state_of(kA, kHolder), DiskState::kOk);
}

// This breaks the drain assumption, but on one disk it is no worse than a disk that forgot.
TEST(LateWrites, AnAcknowledgedWriteOfAnyKindIsReplayedOnOneDisk) {
  const Layout layout{host_ids_for(3)};
  for (const SectorNo sector : {layout.nonce(1), layout.door(1, 1), layout.door(1, 2),
                                layout.notice_page(1), layout.record(1), layout.area(1)}) {
    SCOPED_TRACE(sector);
    Stage cluster;
    const Buffer replayed = cluster.contents(kB).read(sector, 1);
    for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
    cluster.reboot(kHolder, {.host_id = 1});
    ASSERT_TRUE(cluster.joins(kHolder));
    ASSERT_TRUE(cluster.start_all());
    cluster.wait(10s);  // For the first sweep.
    cluster.hide(kHolder, {kC});
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());

    cluster.contents(kB).write(sector, *replayed);
    cluster.wait(11s);

    cluster.hide(kRival, {kA});
    cluster.reboot(kRival);
    EXPECT_EQ(cluster.acquire(kRival, "vm", 3min).outcome, Outcome::kTimeout);
  }
}

TEST(LateWrites, TheNextHolderOfAnIdCountsNoDiskThatHasItsPredecessorsWrites) {
  Stage cluster({.hostility = kHostile});
  const auto id = cluster.id_of(kHolder);
  // B takes writes, but too slowly to finish a drain check.
  const Instant recovers = cluster.now() + 90s;
  cluster.slow({kB}, {.latency = 5s, .traffic = Traffic::kWrites}, 90s);
  cluster.wait_for_renewal(kHolder);
  cluster.reboot(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));

  cluster.world.run_until(recovers - 10s);
  cluster.hide(kHolder, {kC});
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 20s), granted());

  EXPECT_GE(cluster.now(), recovers);
  cluster.hide(kRival, {kA});
  EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
}

// The holder has died, and array B will be paused with its image writes until `wakes`.
struct PausedArray : testing::Test {
  PausedArray() {
    for (const DiskNumber disk : {kA, kB}) cluster.acquire(kHolder, image_on(disk));
    cluster.await(cluster.ask(kHolder, {.lease = unmapped, .names_disk = false}));
    cluster.stall({kB}, wakes - cluster.now());
    cluster.wait(2s);
    cluster.kill_host(kHolder);
  }
  ~PausedArray() override { cluster.world.run_until(wakes + 10s); }

  Stage cluster{{.hostility = kHostile}};
  const std::optional<HostId> dead_id = cluster.id_of(kHolder);
  const Instant wakes = cluster.now() + 5min;
  // Its holder named no array.
  const std::string unmapped = "unmapped";
};

TEST_F(PausedArray, DoesNotHoldUpImagesOnTheOthers) {
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), kFailover + 2 * kVerdictSlack), granted());
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB)).reason, HasSubstr("may still land on disk 1"));
}

TEST_F(PausedArray, HoldsUpACallerWhoNamesNoArrayAndSaysSo) {
  const Ask vague{.lease = unmapped, .wait = 1min, .names_disk = false};
  EXPECT_THAT(cluster.await(cluster.ask(kRival, vague)).reason, HasSubstr("all must drain"));
}

TEST_F(PausedArray, IsDrainedByAnyHostThatCanReachIt) {
  cluster.hide(kRival, {kB});
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 6min), granted());
  EXPECT_GE(cluster.now(), wakes + kDrain);
}

TEST_F(PausedArray, MustStillDrainAfterTheRescuerDies) {
  cluster.ask(kRival, image_on(kB), 6min);
  cluster.wait(1min);
  cluster.kill_host(kRival);
  EXPECT_THAT(cluster.acquire(kWitness, image_on(kB), 6min), granted());
  EXPECT_GE(cluster.now(), wakes + kDrain);
}

TEST_F(PausedArray, MustStillDrainAfterTheDeadHostsIdIsReusedTwice) {
  for (int life = 0; life < 2; ++life) {
    cluster.reboot(kHolder, {.host_id = dead_id});
    ASSERT_TRUE(cluster.joins(kHolder));
  }
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 6min), granted());
  EXPECT_GE(cluster.now(), wakes + kDrain);
}

// The giver only reserved the lease, so it did not wait for the image's disk.
TEST(LateWrites, APresenterWaitsForAnArrayThatItsGiverDidNotName) {
  Stage cluster;
  Ask ask{.lease = image_on(kB), .wait = 1min};
  ASSERT_THAT(cluster.await(cluster.ask(kHolder, ask)), granted());
  const Instant wakes = cluster.now() + 5min;
  cluster.stall({kB}, 5min);
  cluster.kill_host(kHolder);
  ask.election = true;
  const Generation generation = cluster.await(cluster.ask(kRival, ask)).generation;
  cluster.clients(kRival).offer(ask.lease, [](const auto& offer) { EXPECT_TRUE(offer); });

  ask = {.lease = ask.lease, .wait = 6min, .write_every = 500ms, .presents = generation};
  EXPECT_THAT(cluster.await(cluster.ask(kWitness, ask)), granted());
  EXPECT_GE(cluster.now(), wakes + kDrain);
}

TEST_F(PausedArray, MustStillDrainForASharesPresenterThatNamesMoreArrays) {
  Ask ask{.lease = unmapped, .wait = 1min, .shared = true};
  ask.presents = cluster.await(cluster.ask(kRival, ask)).generation;
  cluster.clients(kRival).offer(ask.lease, [](const auto& offer) { EXPECT_TRUE(offer); });

  ask.names_disk = false;
  EXPECT_THAT(cluster.await(cluster.ask(kWitness, ask)).reason, HasSubstr("land on disk 1"));
  ask.names_disk = true;
  EXPECT_THAT(cluster.await(cluster.ask(kWitness, ask)), granted());
}

TEST(LateWrites, AHolderThatDiesOnALiveHostIsDrainedBeforeItsLeaseMoves) {
  Stage cluster({.hostility = kHostile});
  cluster.acquire(kHolder, image_on(kB));
  const Instant wakes = cluster.now() + 20s;
  cluster.stall({kB}, 20s);
  cluster.wait(2s);

  cluster.clients(kHolder).crash_holder(image_on(kB));

  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 1min), granted());
  EXPECT_GE(cluster.now(), wakes + kDrain);
  cluster.wait(5s);
}

}  // namespace
}  // namespace tenure::sim
