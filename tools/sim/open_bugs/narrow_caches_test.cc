// X11

#include "sim/stories/storm.h"

namespace tenure::sim {
namespace {

TEST(NarrowCaches, LetNoOverloadDelayAFailover) {
  // Only some draws are late.
  for (uint64_t seed = 1; seed <= 4 && !HasFailure(); ++seed)
    expect_a_failover_under_overload(disk::QueuePolicy::kFair, seed, kTinyGroups);
}

TEST(SlowCache, LeavesAFailoverWithinItsPromise) {
  // Only some draws are late.
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    for (Duration latency = 500ms; latency < 1500ms && !HasFailure(); latency += 50ms) {
      Stage cluster({.seed = seed, .hosts = 6, .grouping = kTinyGroups});
      ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
      const Story::Call& call = cluster.ask(kRival, image_on(kB), 5min);
      cluster.wait(1min);
      cluster.slow({kA}, {.latency = latency}, kForGood);
      cluster.wait_for_renewal(kHolder);
      cluster.kill_host(kHolder);
      cluster.wait(kFailover);
      EXPECT_TRUE(call.granted());
    }
  }
}

// R955. Only some draws are late.
TEST(NarrowCaches, LetTheWinnersOfAStormWaitForNoLosers) {
  for (uint64_t seed = 1; seed <= 24 && !HasFailure(); ++seed)
    expect_a_failover_with_a_cache(kFailover + 3s, seed);
}

// T426
TEST(NarrowCaches, LeaveRoomForWorkAfterABoot) {
  constexpr uint32_t kHosts = 200;
  Stage cluster({.hosts = kHosts, .grouping = {.cache_above = 256}});
  cluster.slow({kA, kB, kC}, {.iops = 2 * kHosts, .mib_s = kHosts / 64.0}, kForGood);
  cluster.wait(30s);
  cluster.world.array(kA).take_io();
  cluster.wait(2min);
  const judge::IoRecord io = cluster.world.array(kA).take_io();
  EXPECT_LT(static_cast<double>(io.reads + io.writes) / kHosts / 120, 1.4);
}

}  // namespace
}  // namespace tenure::sim
