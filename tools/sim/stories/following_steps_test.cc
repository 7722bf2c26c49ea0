// What members and joiners do with the steps that take disk A off the vote, and put it back.

#include "sim/stories/forged_steps.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

using testing::Not;

TEST(StandbyDisk, IsStillNeededForAnAudit) {
  ForgedSteps cluster;
  cluster.kill_disk(kA);
  cluster.take(kAOnStandby);
  EXPECT_GT(cluster.wait_after_b_restarts(kRival, image_on(kC)), 30s);
}

TEST(StandbyDisk, CountsForNoClaim) {
  ForgedSteps cluster;
  cluster.take(kAOnStandby);
  cluster.hide(kRival, {kC}, 20s);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 10s), Not(granted()));
}

TEST(OutDisk, IsNeededForNoAudit) {
  for (const uint32_t disks : {3, 5}) {
    ForgedSteps cluster({.disks = disks});
    cluster.kill_disk(kA);
    cluster.vote_a_out();
    cluster.wait(1min);  // A claim that was lost as the hosts booted has its verdict by then.
    EXPECT_LT(cluster.wait_after_b_restarts(kRival, "vm"), 2s);
    EXPECT_EQ(cluster.state_of(kB, kRival), DiskState::kOk);
  }
}

TEST(OutDisk, MustStillDrainForADeadHoldersImage) {
  ForgedSteps cluster({.hostility = kHostile});
  for (const DiskNumber disk : {kA, kC})
    ASSERT_THAT(cluster.acquire(kHolder, image_on(disk)), granted());
  cluster.stall({kA}, 3min);
  cluster.vote_a_out();
  cluster.kill_host(kHolder);
  const Story::Call& on_a = cluster.ask(kRival, image_on(kA), 5min);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), kFailover), granted());
  cluster.wait(1min);
  EXPECT_FALSE(on_a.result);
  EXPECT_THAT(cluster.await(on_a), granted());
}

TEST(OutDisk, HidesNoGrantThatAnotherDiskForgets) {
  ForgedSteps cluster({.hostility = kHostile});
  cluster.kill_disk(kA);
  cluster.vote_a_out();
  const Storage backup = cluster.contents(kB);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.swap_disk(kB, backup);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 2min), Not(granted()));
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 1min), granted());
  EXPECT_EQ(cluster.resets(), 0U);
}

TEST(OutDisk, StandsInForAnotherOnceItVotesAgain) {
  ForgedSteps cluster;
  cluster.kill_disk(kA);
  cluster.vote_a_out();
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.start_disk(kA);
  cluster.take({.term = 2, .count = 1, .standby = kOnlyA});
  cluster.take({.term = 2, .count = 2});
  cluster.kill_disk(kB);
  cluster.wait(2min);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 10s), granted());
  EXPECT_EQ(cluster.resets(), 0U);
}

// The offer is taken on A and B. The receiver dies, B forgets, and only the witness reaches A.
TEST(OutDisk, MayHaveTheOnlyRecordOfATakenOffer) {
  ForgedSteps cluster;
  const std::string lease = image_on(kC);
  cluster.wait(2min);
  const Generation generation = cluster.acquire(kHolder, lease).generation;
  cluster.clients(kHolder).offer(lease, [](const std::optional<Ask>&) {});
  cluster.wait(1s);
  const Ask present{.lease = lease, .wait = 10s, .presents = generation};
  cluster.hide(kHolder, {kA});
  cluster.hide(kRival, {kC}, 10s);
  const Storage before = cluster.contents(kB);
  ASSERT_THAT(cluster.await(cluster.ask(kRival, present)), granted());
  cluster.kill_host(kRival);
  cluster.wait(10ms);
  cluster.swap_disk(kB, before);
  cluster.wait(3min);
  cluster.kill_disk(kA);
  cluster.vote_a_out();
  cluster.kill_daemon(kWitness, 10ms);
  cluster.wait(10s);

  EXPECT_THAT(cluster.await(cluster.ask(kWitness, present)), Not(granted()));
}

TEST(OutDisk, CanStandInForALostOneAfterAMaintenance) {
  ForgedSteps cluster;
  cluster.kill_disk(kA);
  cluster.vote_a_out();
  const Generation generation = cluster.acquire(kHolder, "vm").generation;
  cluster.kill_disk(kB);
  cluster.start_disk(kA);
  cluster.wait(2min);
  ASSERT_EQ(cluster.resets(), 3U);
  Maintainer maintainer(cluster.world, kWitness, {.without = 1 << kB});
  ASSERT_TRUE(maintainer.await());
  ASSERT_TRUE(cluster.start_all());
  EXPECT_FALSE(cluster.view(kRival).step.is_taken());
  EXPECT_GT(cluster.acquire(kRival, image_on(kC), 2min).generation, generation);
}

TEST(BlindStep, HoldsUpOnlyTheImagesOfItsDisk) {
  ForgedSteps cluster;
  cluster.kill_disk(kA);
  cluster.vote_a_out(true);
  cluster.wait_after_b_restarts(kRival, image_on(kB));
  EXPECT_LT(cluster.wait_after_b_restarts(kRival, image_on(kC)), 3s);
  const Story::Call& on_a = cluster.ask(kRival, image_on(kA), 5min);
  cluster.wait(2min);
  EXPECT_FALSE(on_a.result);
  cluster.start_disk(kA);
  EXPECT_THAT(cluster.await(on_a), granted());
}

TEST(Member, CarriesOnIfItNeedsTheDisk) {
  ForgedSteps cluster;
  cluster.hide(kHolder, {kC});
  cluster.wait(5s);
  cluster.post(kAOnStandby);
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0U);
  EXPECT_EQ(cluster.vote_of(kA, kRival), Vote::kStandby);
  EXPECT_FALSE(cluster.acknowledges(kHolder, kAOnStandby));
}

TEST(Member, AcknowledgesOnlyOnceItsRecordIsOnEachVoter) {
  ForgedSteps cluster;
  cluster.world.array(kC).hold_sectors(kHolder, {record_of(cluster, kHolder), Traffic::kWrites});
  cluster.post(kAOnStandby);
  cluster.wait(10s);
  ASSERT_EQ(pulse_at(cluster, kB, slot_of(cluster, kHolder)).step, kAOnStandby);
  EXPECT_FALSE(cluster.acknowledges(kHolder, kAOnStandby));
  cluster.let_go(kHolder);
  cluster.take(kAOnStandby);
}

TEST(Member, MovesByOneNotch) {
  ForgedSteps cluster;
  cluster.vote_a_out();
  cluster.post({.term = 2, .count = 1});
  cluster.wait(1min);
  EXPECT_EQ(cluster.view(kHolder).step, kAOut);
}

TEST(Member, TakesADiskOutOnlyForTheLeaderThatHasItsPromise) {
  ForgedSteps cluster;
  cluster.take(kAOnStandby);
  cluster.post({.term = 2, .count = 2, .out = kOnlyA});
  cluster.wait(1min);
  EXPECT_EQ(cluster.view(kHolder).step, kAOnStandby);
}

TEST(Member, IgnoresAStepThatTakesTwoDisksOff) {
  ForgedSteps cluster({.disks = 5});
  cluster.take(kAOnStandby);
  cluster.post({.term = 1, .count = 2, .standby = 0b10001});
  cluster.wait(1min);
  EXPECT_EQ(cluster.view(kHolder).step, kAOnStandby);
}

TEST(Member, KeepsItsPromiseThroughARestart) {
  ForgedSteps cluster;
  cluster.vote_a_out();
  cluster.hide(kRival, {kC}, 20s);
  cluster.kill_daemon(kRival, 10ms);
  cluster.wait(5s);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 10s), Not(granted()));
  cluster.wait(1min);
  EXPECT_EQ(cluster.vote_of(kA, kRival), Vote::kOut);
}

TEST(Member, HearsOfAStepThatTheMarksHaveLost) {
  ForgedSteps cluster;
  cluster.fail_sectors({kHolder, kRival, kWitness}, {kA, kB, kC}, {cluster.layout().marks()}, 1min);
  cluster.freeze(kRival, Part::kDaemon, 15s);
  cluster.post(kAOnStandby);
  cluster.wait(10s);
  cluster.post({});
  cluster.wait(20s);
  EXPECT_TRUE(cluster.acknowledges(kRival, kAOnStandby));
}

TEST(Newcomer, JoinsAtTheNewestStep) {
  ForgedSteps cluster;
  cluster.kill_disk(kA);
  cluster.vote_a_out();
  cluster.reboot(kRival);
  ASSERT_TRUE(cluster.joins(kRival, 10s));
  EXPECT_EQ(cluster.vote_of(kA, kRival), Vote::kOut);
  cluster.take(kAOut);
}

// The newcomer has chosen its ID, and freezes before it closes the door, so no round sees it.
struct LateClaimant : testing::Test {
  LateClaimant() {
    cluster.kill_host(kRival);
    cluster.wait(1min);
    cluster.world.start(kRival);
    cluster.freeze_at(kRival, {Moment::kArm, 1}, 15s);
    cluster.take(kAOnStandby);
  }
  bool gives_its_claim_up() {
    EXPECT_TRUE(cluster.joins(kRival));
    return cluster.world.context().reached.contains("join: missed a step");
  }

  ForgedSteps cluster;
};

TEST_F(LateClaimant, GivesItsClaimUp) { EXPECT_TRUE(gives_its_claim_up()); }

TEST_F(LateClaimant, GivesItUpThoughTheMarksHaveLostTheStep) {
  cluster.fail_sectors({kHolder, kWitness}, {kA, kB, kC}, {cluster.layout().marks()}, 20s);
  cluster.wait(100ms);
  cluster.post({}, {kA, kB, kC});
  EXPECT_TRUE(gives_its_claim_up());
}

// The timeline in roster/promises.h.
TEST(Fork, GivesNoLeaseToTwoHosts) {
  ForgedSteps cluster({.hostility = kHostile});
  cluster.wait(1min);
  const Storage before_the_vote = cluster.contents(kB);
  cluster.kill_disk(kA);
  cluster.vote_a_out();
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.wait(1min);
  cluster.swap_disk(kB, before_the_vote);
  cluster.start_disk(kA);
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kA});
  cluster.world.start(kHolder);
  ASSERT_TRUE(cluster.joins(kHolder));
  ASSERT_FALSE(cluster.view(kHolder).step.is_taken());
  cluster.world.start(kRival);
  ASSERT_TRUE(cluster.joins(kRival));
  cluster.wait(2min);
  ASSERT_EQ(cluster.view(kRival).step, kAOut);
  EXPECT_EQ(cluster.vote_of(kA, kRival), Vote::kStandby);

  const Storage before_the_grant = cluster.contents(kB);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kB), 10s), granted());
  cluster.hide(kHolder, {kB}, 10s);
  cluster.swap_disk(kB, before_the_grant);
  cluster.wait(1s);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 20s), Not(granted()));
}

// The rival boots on B and C, and loses B. B goes back to before the vote for as long as the holder
// needs to join on A and B, and then forward again.
TEST(Fork, IsNotHiddenFromAHostThatWaitsToJoin) {
  ForgedSteps cluster({.hostility = kHostile});
  cluster.wait(1min);
  const Storage before_the_vote = cluster.contents(kB);
  cluster.kill_disk(kA);
  cluster.vote_a_out();
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.wait(1min);
  cluster.start_disk(kA);
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kA});
  cluster.world.start(kRival);
  cluster.wait(5s);
  const Storage after_the_vote = cluster.contents(kB);
  const Instant returns = cluster.now() + 120s;
  cluster.cut({kRival}, {kB}, Cut::kErrors, 120s);
  cluster.swap_disk(kB, before_the_vote);
  cluster.world.start(kHolder);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kB), 110s), granted());

  cluster.wait(returns - 1s - cluster.now());
  cluster.hide(kHolder, {kB});
  cluster.swap_disk(kB, after_the_vote);
  ASSERT_THAT(cluster.acquire(kRival, image_on(kB), 3min), granted());
  EXPECT_TRUE(cluster.reset_at(kHolder));
}

// Until it has read every door, B may just have forgotten a host that joined at the old step.
TEST(Fork, IsSuspectedByAHostThatHasJustJoined) {
  ForgedSteps cluster;
  cluster.kill_disk(kA);
  cluster.vote_a_out();
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.world.start(kRival);
  ASSERT_TRUE(
      cluster.world.run_until([&] { return cluster.id_of(kRival).has_value(); }, 5min, 20us));
  cluster.hold_up(kRival, cluster.layout().open_doors(), Traffic::kAll);
  cluster.crash_disk(kB, 1ms, 100ms);
  cluster.wait(50ms);
  cluster.let_go(kRival);
  cluster.wait(1s);
  EXPECT_TRUE(cluster.world.context().reached.contains("probation: saw a sign of a restore"));
  cluster.wait(1min);
  EXPECT_LT(cluster.wait_after_b_restarts(kRival, image_on(kB)), 1s);
}

TEST(Fork, IsSuspectedOfAClaimantUntilItWouldHaveARecord) {
  ForgedSteps cluster;
  cluster.kill_disk(kA);
  cluster.vote_a_out();
  const SectorNo door = cluster.layout().door(cluster.unused_id(), 1);
  cluster.contents(kB).write(
      door, *ExtentBuilder(cluster_id(cluster), door).begin_sector({1, 0}).finish().data);
  cluster.kill_daemon(kRival, 10ms);
  cluster.wait(5s);
  EXPECT_EQ(cluster.vote_of(kA, kRival), Vote::kStandby);
  cluster.wait(2min);
  EXPECT_EQ(cluster.vote_of(kA, kRival), Vote::kOut);
}

}  // namespace
}  // namespace tenure::sim
