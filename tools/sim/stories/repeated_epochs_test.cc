// A blind host wins an epoch of which only a disk that it cannot read has another account.

#include "sim/stories/repeated_epochs.h"

#include "inspect/observer.h"

namespace tenure::sim {
namespace {

using testing::Not;

std::string problem_on_the_disks(Stage& cluster, const std::string& lease) {
  Runtime& tool = cluster.world.start_tool(kWitness);
  inspect::Observer observer(tool.scheduler(), tool.disks());
  std::string problem;
  const auto look = [&]() -> Task<> {
    const std::vector leases{lease};
    problem = (co_await observer.look(leases)).problem;
  };
  Task<> looking = look();
  tool.process().run([&] { looking.start(); });
  cluster.wait(10s);
  tool.kill();
  return problem;
}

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
  lose([&] {
    cluster.reboot(kHolder, {.host_id = id});
    ASSERT_TRUE(cluster.joins(kHolder));
  });
  cluster.world.start(kWitness);
  expect_the_lease_only_after_a_reset();
}

TEST_P(RepeatedEpochs, BringBackNoPulsesThatMakeALiveHostSeemSilent) {
  lose([&] { cluster.wait(30min); });
  cluster.world.start(kWitness);
  expect_the_lease_only_after_a_reset();
}

// The dispute ends without the image's disk, whose drain is then left to the claim.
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
  lose([&] { judge_the_holder(); });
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
  EXPECT_EQ(rival_was_up, false);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RepeatedEpochs, testing::Range<uint64_t>(1, 7));

// With no repeated epoch, a verdict on a blind claimant serves every host as any other does.
TEST(BlindClaimants, LeaveTheirLeasesOnTime) {
  Stage cluster;
  cluster.kill_disk(kA);
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.reboot(host);
  for (const DiskNumber disk : {kB, kC})
    ASSERT_THAT(cluster.acquire(kHolder, image_on(disk), 5min), granted());
  cluster.wait(2min);
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), kFailover), granted());
  cluster.reboot(kWitness);
  EXPECT_THAT(cluster.acquire(kWitness, image_on(kC), 30s), granted());
}

TEST(BlindClaimants, LeaveNoDisputeIfTheirLastRecordIsOnOneDisk) {
  Stage cluster;
  cluster.kill_disk(kC);
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.reboot(host);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 5min), granted());
  cluster.start_disk(kC);
  cluster.wait(3min);
  cluster.hide(kHolder, {kB, kC});
  cluster.ask(kHolder, "other");
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), kFailover), granted());

  cluster.reboot(kWitness);
  EXPECT_THAT(cluster.acquire(kWitness, "new", 5s), granted());
  EXPECT_EQ(problem_on_the_disks(cluster, "new"), "");
}

}  // namespace
}  // namespace tenure::sim
