// Z1. A host has 3 s to renew after an outage, and a crowded array takes about 2 s for each
// request.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

constexpr uint32_t kHosts = 20;

void expect_a_return_in_time(uint64_t seed) {
  Stage cluster({.seed = seed, .hosts = kHosts});
  cluster.wait(1min);
  cluster.kill_daemon(kHolder, 29800ms);
  cluster.stall({kC}, 40s);
  cluster.slow({kA}, {.latency = 75ms, .iops = 2 * kHosts}, 40s);
  for (int second = 0; second < 35; ++second) {
    for (HostNumber host = 1; host < kHosts; ++host)
      cluster.ask(host, fmt::format("vm-{}-{}", host, second), 30s);
    cluster.wait(1s);
  }
  cluster.wait(1min);

  EXPECT_EQ(cluster.resets(), 0);
}

// The holders' own writes come to fill the array, and they do not give way.
TEST(CrowdedArray, ServesADaemonThatHasBeenAwayFor30SecondsInTime) {
  for (uint64_t seed = 1; seed <= 500 && !HasFailure(); ++seed) expect_a_return_in_time(seed);
}

TEST(CrowdedArray, CostsNoneOfAStallWhileAnotherIsDown) {
  for (Duration spell = 30s; spell < 35s; spell += 1s) {
    Stage cluster({.hosts = kHosts});
    cluster.kill_disk(kC);
    cluster.slow({kA, kB}, {.latency = 1300ms}, spell);
    cluster.wait(spell);
    cluster.stall({kA, kB}, 29500ms);
    cluster.wait(1min);
    EXPECT_EQ(cluster.resets(), 0);
  }
}

}  // namespace
}  // namespace tenure::sim
