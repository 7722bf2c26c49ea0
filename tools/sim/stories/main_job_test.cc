// The main job, in small: leases, fencing and failover.

#include <set>

#include "sim/test_cluster.h"

namespace tenure::sim {
namespace {

using testing::HasSubstr;

std::string vm(uint32_t number) { return fmt::format("vm-{}", number); }

TEST(MainJob, ARefusalNamesTheHolderAndAReleaseFreesTheLease) {
  TestCluster cluster;
  const AcquireResult first = cluster.acquire(0, "vm");
  ASSERT_EQ(first.outcome, Outcome::kGranted);

  const AcquireResult refused = cluster.acquire(1, "vm");
  ASSERT_EQ(refused.outcome, Outcome::kBusy);
  EXPECT_EQ(refused.holder->id, cluster.id_of(0));

  ASSERT_TRUE(cluster.release(0, "vm"));
  EXPECT_GT(cluster.acquire(1, "vm").generation, first.generation);
}

TEST(MainJob, AStallOfEveryArrayResetsNobody) {
  for (const Duration stall : {15s, 25s, 30s}) {
    TestCluster cluster({.hosts = 8});
    for (uint32_t lease = 0; lease < 32; ++lease) cluster.acquire(lease % 8, vm(lease));
    cluster.wait_for_renewal(0);
    cluster.wait(990ms);

    cluster.stall({0, 1, 2}, stall);
    const Story::Call& mover = cluster.ask(1, vm(0), 60s);
    cluster.release(0, vm(0));
    cluster.wait(90s);

    EXPECT_EQ(cluster.resets(), 0);
    EXPECT_TRUE(mover.granted());
  }
}

TEST(MainJob, AcquiresGoOnWhileOneArrayIsPaused) {
  TestCluster cluster;
  cluster.stall({2}, 120s);
  for (uint32_t turn = 0; turn < 11; ++turn) {
    const Story::Call& call = cluster.ask(turn % 3, {.lease = "vm", .hold = 1s});
    cluster.wait(10s);
    EXPECT_TRUE(call.granted()) << "turn " << turn;
  }
}

// Other hosts outrank it, but do not race. Their full filters make it read most of their areas.
TEST(MainJob, ALoneStandbyTakesOverADenseHostOnTime) {
  constexpr uint32_t kHosts = 120;
  constexpr uint32_t kLeasesEach = 300;
  TestCluster cluster({.hosts = kHosts});
  for (uint32_t lease = 0; lease < kHosts * kLeasesEach; ++lease)
    cluster.ask(lease / kLeasesEach, {.lease = vm(lease)});
  cluster.wait(10s);
  std::vector<const Story::Call*> calls;
  calls.reserve(kLeasesEach);
  for (uint32_t lease = 0; lease < kLeasesEach; ++lease)
    calls.push_back(&cluster.ask(1, {.lease = vm(lease), .wait = 2min}));
  cluster.wait_for_renewal(0);
  cluster.kill_host(0);
  const Instant died = cluster.now();
  cluster.wait(1min);

  Instant last = died;
  for (const Story::Call* call : calls) {
    ASSERT_TRUE(call->granted());
    last = std::max(last, call->returned);
  }
  EXPECT_GT(last - died, kDefaultTimers.fence);
  EXPECT_LT(last - died, kFailover);
}

TEST(MainJob, AStormGivesEachLeaseOneNewHolderAfterTheFenceTime) {
  TestCluster cluster({.hosts = 12});
  for (uint32_t lease = 0; lease < 20; ++lease) cluster.acquire(0, vm(lease));
  cluster.wait_for_renewal(0);
  cluster.kill_host(0);
  const Instant died = cluster.now();

  std::vector<std::vector<const Story::Call*>> calls(20);
  for (HostNumber host = 1; host < 12; ++host) {
    for (uint32_t lease = 0; lease < 20; ++lease) {
      calls[lease].push_back(&cluster.ask(host, vm(lease), 60s));
    }
  }
  cluster.wait(61s);

  for (const auto& rivals : calls) {
    ASSERT_EQ(std::ranges::count_if(rivals, &Story::Call::granted), 1);
    EXPECT_GT((*std::ranges::find_if(rivals, &Story::Call::granted))->returned,
              died + kDefaultTimers.fence);
  }
}

TEST(MainJob, HostsThatBootTogetherGetDistinctIdsEvenAsClones) {
  TestCluster cluster({.hosts = 20});
  for (const HostNumber host : cluster.world.all_hosts()) {
    cluster.kill_host(host);
    cluster.world.start(host, {.name = host % 2 == 0 ? "clone" : ""});
  }
  ASSERT_TRUE(cluster.start_all(3min));

  std::set<HostId> ids;
  for (const HostNumber host : cluster.world.all_hosts()) ids.insert(*cluster.id_of(host));
  EXPECT_EQ(ids.size(), 20);
}

TEST(MainJob, AColdStartGivesEveryHostItsShare) {
  TestCluster cluster({.hosts = 10});
  std::vector<const Story::Call*> calls;
  calls.reserve(300);
  for (uint32_t lease = 0; lease < 300; ++lease) {
    calls.push_back(&cluster.ask(lease % 10, vm(lease), 30s));
  }
  cluster.wait(30s);
  EXPECT_TRUE(std::ranges::all_of(calls, &Story::Call::granted));
}

TEST(MainJob, AHostCutOffFromTwoArraysIsResetBeforeItsLeaseMoves) {
  // On disks with no WWID it takes a renewal longer, which is R920.
  TestCluster cluster(
      {.hostility = {.lingering = 1, .stubborn_holders = true, .names_luns = true}});
  const Generation old = cluster.acquire(1, "vm").generation;
  cluster.wait(1min);
  cluster.wait_for_renewal(1);

  cluster.cut({1}, {0, 1}, Cut::kHoldRequests, 5min);
  const Instant cut = cluster.now();
  const AcquireResult taken = cluster.acquire(2, "vm", 2min);

  EXPECT_GT(taken.generation, old);
  ASSERT_TRUE(cluster.reset_at(1));
  // Its next renewal lands on the third array alone, which does not extend its deadline.
  EXPECT_LE(cluster.now(), cut + kFailover);
}

TEST(MainJob, AHostCutOffFromEveryArrayFailsOverIn39Seconds) {
  TestCluster cluster({.hostility = {.lingering = 1, .stubborn_holders = true}});
  cluster.acquire(1, "vm");
  cluster.wait_for_renewal(1);

  cluster.cut({1}, {0, 1, 2}, Cut::kLoseRequests, 5min);
  const Instant cut = cluster.now();

  EXPECT_EQ(cluster.acquire(2, "vm", 2min).outcome, Outcome::kGranted);
  EXPECT_LE(cluster.now(), cut + kFailover);
}

TEST(MainJob, WithTwoArraysDownAnAcquireFailsAndSaysWhy) {
  TestCluster cluster;
  cluster.kill_disk(0);
  cluster.kill_disk(1);

  const AcquireResult result = cluster.acquire(0, "vm");

  EXPECT_EQ(result.outcome, Outcome::kUnavailable);
  EXPECT_THAT(result.reason, HasSubstr("majority"));
}

TEST(MainJob, ADeadLeaderIsReplacedWithAHigherTerm) {
  TestCluster cluster;
  const Generation term = cluster.await(cluster.campaign(0, "manager")).generation;
  const Story::Call& successor = cluster.campaign(1, "manager");
  cluster.wait(2min);
  ASSERT_FALSE(successor.result);

  cluster.kill_host(0);

  EXPECT_GT(cluster.await(successor).generation, term);
}

TEST(MainJob, ATakeoverWaitsForTheArrayThatHasTheOldHoldersWrites) {
  TestCluster cluster({.hostility = {.lingering = 1}});
  cluster.acquire(0, "vm");
  cluster.stall({judge::image_disk("vm", 3)}, 90s);
  const Instant wakes = cluster.now() + 90s;
  cluster.wait(2s);
  cluster.kill_host(0);

  EXPECT_EQ(cluster.acquire(1, "vm", 3min).outcome, Outcome::kGranted);
  EXPECT_GE(cluster.now(), wakes + 2s);
  cluster.wait(5s);
}

}  // namespace
}  // namespace tenure::sim
