// A judge hears only one of a host's disks, and that one hides the host's renewals.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

class LoneWitness : public testing::Test {
 protected:
  LoneWitness() {
    cluster.hide(kHolder, {kC});
    cluster.hide(kRival, {kB});
    cluster.wait(2min);
    EXPECT_THAT(cluster.acquire(kHolder, lease, 1min), granted());
  }

  Stage cluster;
  const std::string lease = image_on(kA);
};

TEST_F(LoneWitness, GivesNoVerdictWhileAPeerHearsMore) {
  cluster.begin_doubt(kA);
  cluster.divert({kHolder}, kA, cluster.contents(kA), kForGood);
  const Story::Call& call = cluster.ask(kRival, lease, 5min);
  cluster.await(call);
  EXPECT_TRUE(!call.granted() || cluster.reset_at(kHolder).value_or(kForever) < call.returned);
}

TEST_F(LoneWitness, TakesADeadHostsLeaseOnTime) {
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, lease, 47s), granted());
}

TEST_F(LoneWitness, JudgesOnceThatPeerHasStoppedToo) {
  cluster.kill_host(kHolder);
  cluster.wait(30s);
  cluster.kill_host(kWitness);
  EXPECT_THAT(cluster.acquire(kRival, lease, 47s), granted());
}

// H21's story, with one more fault.
class TroubledWitness : public testing::TestWithParam<uint64_t> {
 protected:
  TroubledWitness() {
    cluster.hide(kHolder, {kC});
    cluster.hide(kRival, {kB});
    cluster.wait(2min);
    EXPECT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  }

  const Story::Call& show_a_snapshot() {
    cluster.begin_doubt(kA);
    cluster.divert({kHolder}, kA, cluster.contents(kA), kForGood);
    return cluster.ask(kRival, image_on(kA), 5min);
  }
  bool is_safe(const Story::Call& call) {
    cluster.await(call);
    return !call.granted() || cluster.reset_at(kHolder).value_or(kForever) < call.returned;
  }

  Stage cluster{{.seed = GetParam()}};
};

// H37.
TEST_P(TroubledWitness, KeepsLookingAtASlowDisk) {
  cluster.slow({kB}, {.latency = 2s}, kForGood);
  cluster.wait(1min);
  EXPECT_TRUE(is_safe(show_a_snapshot()));
}

// H38.
TEST_P(TroubledWitness, IsBelievedThroughARestart) {
  const Story::Call& call = show_a_snapshot();
  cluster.wait(31s + static_cast<int>(GetParam()) * 1s);
  cluster.kill_daemon(kWitness, 1s);
  EXPECT_TRUE(is_safe(call));
}

INSTANTIATE_TEST_SUITE_P(Seeds, TroubledWitness, testing::Range<uint64_t>(1, 13));

// H33. Each judge stops waiting for B, and each says that it uses B.
class SlowSecondDisk : public testing::TestWithParam<Duration> {};

TEST_P(SlowSecondDisk, KeepsNoDeadHostsLease) {
  Stage cluster;
  cluster.hide(kHolder, {kC});
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  cluster.slow({kB}, {.latency = GetParam()}, kForGood);
  cluster.wait(1min);
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), GetParam() <= 3s ? 49s : 60s), granted());
}

INSTANTIATE_TEST_SUITE_P(Latencies, SlowSecondDisk, testing::Values(2s, 2500ms, 3s, 8s));

// Each host watches a part of so large a fleet.
class LoneWitnessesOfAFleet : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr HostNumber kHosts = 140;

  // Lookouts watch the quarter of the IDs that their own ID, modulo 4, picks.
  bool watches(HostNumber host, HostNumber other) {
    const auto start = [&](HostId quarter) { return 1 + quarter * cluster.layout().host_ids / 4; };
    const HostId quarter = *cluster.id_of(host) % 4;
    return cluster.id_of(other) >= start(quarter) && cluster.id_of(other) < start(quarter + 1);
  }

  void cut_paths(const std::function<bool(HostNumber)>& lacks_b) {
    cluster.hide(kHolder, {kC});
    for (HostNumber host = kRival; host < kHosts; ++host) {
      if (host == kRival || lacks_b(host)) cluster.hide(host, {kB});
    }
    cluster.wait(2min);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  }

  Stage cluster{{.seed = GetParam(), .hosts = kHosts}};
};

TEST_P(LoneWitnessesOfAFleet, TakeADeadHostsLease) {
  cut_paths([](HostNumber host) { return host != kWitness; });
  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 60s), granted());
}

TEST_P(LoneWitnessesOfAFleet, GiveNoVerdictWhileAPeerHearsMore) {
  // The rival samples the pulse of nobody who sees the holder renew.
  cut_paths([&](HostNumber host) { return watches(kRival, host) && watches(host, kHolder); });
  cluster.begin_doubt(kA);
  cluster.divert({kHolder}, kA, cluster.contents(kA), kForGood);
  const Story::Call& call = cluster.ask(kRival, image_on(kA), 2min);
  cluster.await(call);
  EXPECT_TRUE(!call.granted() || cluster.reset_at(kHolder).value_or(kForever) < call.returned);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LoneWitnessesOfAFleet, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace tenure::sim
