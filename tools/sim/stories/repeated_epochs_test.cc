// A blind host wins an epoch of which only a disk that it cannot read has another account.

#include "sim/stories/repeated_epochs.h"
#include "sim/stories/rings.h"
#include "sim/stories/unlucky_draws.h"

namespace tenure::sim {
namespace {

using testing::Not;

TEST_P(RepeatedEpochs, BringBackNoRecordThatHidesALiveHostsLeases) {
  lose([&] { churn(); });
  cluster.world.start(kWitness);
  EXPECT_THAT(cluster.acquire(kWitness, lease, 2min), Not(granted()));
  EXPECT_THAT(cluster.acquire(kWitness, image_on(kB), 2min), granted());
  EXPECT_EQ(cluster.resets(), 0);
}

TEST_P(RepeatedEpochs, BringBackNoVerdictThatFreesALiveHostsLeases) {
  lose([&] { judge_the_holder(); });
  cluster.world.start(kWitness);
  expect_the_lease_only_after_a_reset();
}

TEST_P(RepeatedEpochs, BringBackNoLaterEpochThatFreesThem) {
  lose([&] { use_a_later_epoch(); });
  cluster.world.start(kWitness);
  expect_the_lease_only_after_a_reset();
}

TEST_P(RepeatedEpochs, BringBackNoPulsesThatMakeALiveHostSeemSilent) {
  lose([&] { cluster.wait(30min); });
  cluster.world.start(kWitness);
  expect_the_lease_only_after_a_reset();
}

TEST_P(RepeatedEpochs, BringBackNoPulsesThatOutliveTheirRecord) {
  lose([&] { use_a_later_epoch(); });
  const SectorNo record = cluster.layout().record(id);
  cluster.contents(kA).write(record, *cluster.contents(kB).read(record, 1));
  cluster.world.start(kWitness);
  expect_the_lease_only_after_a_reset();
}

TEST_P(RepeatedEpochs, BringBackNoHeirThoughTheirGenerationsAreHigher) {
  cluster.world.context().wall_errors[kRival] = -2h;
  lose([&] {
    use_a_later_epoch();
    cluster.wait(30min);
    churn();
  });
  cluster.world.start(kWitness);
  expect_the_lease_only_after_a_reset();
}

// This leader writes to no disk, so no drain check stands in the way.
TEST_P(RepeatedEpochs, ElectNoSecondLeader) {
  lose([&] { judge_the_holder(); });
  const Ask leader{.lease = "leader-0", .wait = 3min, .election = true};
  ASSERT_THAT(cluster.await(cluster.ask(kRival, leader)), granted());
  cluster.world.start(kWitness);
  EXPECT_THAT(cluster.await(cluster.ask(kWitness, leader)), Not(granted()));
}

// The stray is seen to end without the image's disk, whose drain is then left to the claim.
TEST_P(RepeatedEpochs, LeaveADrainThatIsAwaitedWithoutSpinning) {
  lose([&] { judge_the_holder(); });
  cluster.kill_host(kRival);
  cluster.world.start(kWitness);
  cluster.wait(20s);
  cluster.cut({kWitness}, {kC}, Cut::kErrors, 4min, Traffic::kWrites);
  EXPECT_THAT(cluster.acquire(kWitness, lease, 3min), Not(granted()));
  EXPECT_THAT(cluster.acquire(kWitness, lease, 3min), granted());
}

TEST_P(RepeatedEpochs, LetNobodyTakeALiveHostsId) {
  lose([&] { judge_the_holder(); });
  cluster.world.start(kWitness, {.host_id = id});
  ASSERT_FALSE(cluster.joins(kWitness, 10min));
  cluster.hide(kRival, {kB, kC});
  ASSERT_TRUE(cluster.joins(kWitness, 10min));
  EXPECT_TRUE(cluster.reset_at(kRival));
}

TEST_P(RepeatedEpochs, AreNoticedByAHostThatReachesTheDiskLater) {
  lose([&] { judge_the_holder(); });
  cluster.hide(kWitness, {kA}, 5min);
  cluster.world.start(kWitness);
  ASSERT_TRUE(cluster.joins(kWitness));
  expect_the_lease_only_after_a_reset();
}

TEST_P(RepeatedEpochs, LetNoStatusShowAHeldLeaseAsFree) {
  // The witness leaves the spare ID unused, to join at once next time.
  lose([&, own = cluster.id_of(kWitness)] { judge_the_holder({.host_id = own}); });
  cluster.world.start(kWitness);
  ASSERT_TRUE(cluster.joins(kWitness));
  ASSERT_TRUE(cluster.up(kRival));
  EXPECT_THAT(cluster.view(kWitness, {lease}).problem, HasSubstr("disagree on who has ID"));
}

TEST_P(RepeatedEpochs, LetNoStatusFromTheDisksShowAHeldLeaseAsFree) {
  lose([&] { judge_the_holder(); });
  EXPECT_THAT(problem_on_the_disks(cluster, lease), HasSubstr("disagree on who has ID"));
}

TEST_P(RepeatedEpochs, LetNoWatchTellOfAHeldLeaseAsFree) {
  lose([&] { judge_the_holder(); });
  cluster.world.start(kWitness);
  ASSERT_TRUE(cluster.joins(kWitness));
  std::optional<bool> rival_was_up;
  const auto note = [&](const LeaseStatus& status) {
    if (!status.holder && !rival_was_up) rival_was_up = cluster.up(kRival);
  };
  ASSERT_TRUE(cluster.world.boot(kWitness)->daemon().node().watch(lease, note));
  cluster.wait(5min);
  cluster.hide(kRival, {kB, kC});
  cluster.wait(kFailover);
  EXPECT_EQ(rival_was_up, false);
}

TEST_P(RepeatedEpochs, LetTheLiveHostTakeMoreLeasesAndHandOneOver) {
  lose([&] { judge_the_holder(); });
  const Generation offered = cluster.acquire(kRival, image_on(kB), 1min).generation;
  cluster.world.start(kWitness);
  ASSERT_TRUE(cluster.joins(kWitness));
  // The witness may have had that ID too in the lost history, and then needs a verdict first.
  cluster.wait(kFailover);
  EXPECT_EQ(cluster.holder_of(lease, kWitness).value().id, id);
  EXPECT_THAT(
      cluster.await(cluster.ask(kRival, {.lease = "leader-0", .wait = 10s, .election = true})),
      granted());
  cluster.clients(kRival).offer(image_on(kB), [](const auto& ask) { EXPECT_TRUE(ask); });
  cluster.wait(1s);
  const Ask presented{.lease = image_on(kB), .wait = 5s, .presents = offered};
  EXPECT_THAT(cluster.await(cluster.ask(kWitness, presented)), granted());
}

// A and B then both show the holder's later epoch, as if it were the rival's heir.
TEST_P(RepeatedEpochs, BringBackNoHeirIfTheRestoreIsUndoneUnderTheLiveHost) {
  std::optional<Storage> later_b;
  lose([&] {
    use_a_later_epoch();
    judge_the_holder();
    later_b = cluster.contents(kB);
  });
  cluster.hide(kRival, {kB}, 20s);
  cluster.swap_disk(kB, later_b.value());
  cluster.world.start(kWitness);
  EXPECT_THAT(cluster.acquire(kWitness, lease, 3min), Not(granted()));
  EXPECT_TRUE(cluster.up(kRival));
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedEpochs, testing::Range<uint64_t>(1, 13));

class OvertakenClaims : public RepeatedEpochs {
 protected:
  OvertakenClaims() : RepeatedEpochs(1) {}
};

TEST_P(OvertakenClaims, LeaveOneHostWithTheId) {
  overtake_the_rival_at_once(every_step().at(GetParam()));
  cluster.wait(3min);
  EXPECT_NE(cluster.id_of(kRival), cluster.id_of(kWitness));
}

INSTANTIATE_TEST_SUITE_P(Steps, OvertakenClaims, testing::Range<uint64_t>(0, every_step().size()));

// With no repeated epoch, a verdict on a blind claimant serves every host as any other does.
TEST(BlindClaimants, LeaveTheirLeasesOnTime) {
  Stage cluster;
  cluster.kill_disk(kA);
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.reboot(host);
  for (const DiskNumber disk : {kB, kC})
    ASSERT_THAT(cluster.acquire(kHolder, image_on(disk), 5min), granted());
  cluster.wait(2min);
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), kFailover + kVerdictSlack), granted());
  cluster.reboot(kWitness);
  EXPECT_THAT(cluster.acquire(kWitness, image_on(kC), 30s), granted());
}

TEST(BlindClaimants, HoldUpNoGrantIfTheirLastRecordIsOnOneDisk) {
  Stage cluster;
  leave_a_blind_holder_one_disk(cluster);
  // The fence time runs from its next pulse, which A still takes.
  sends_a_pulse(cluster, kDefaultTimers.renew);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), kFailover), granted());

  cluster.reboot(kWitness);
  EXPECT_THAT(cluster.acquire(kWitness, "new", 5s), granted());
  EXPECT_EQ(problem_on_the_disks(cluster, "new"), "");
}

}  // namespace
}  // namespace tenure::sim
