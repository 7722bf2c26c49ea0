// N6. A host has 3 s to renew after an outage, and a crowded array takes about 2 s for each
// request.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(CrowdedArray, ServesADaemonThatHasBeenAwayFor30SecondsInTime) {
  constexpr uint32_t kHosts = 20;
  Stage cluster({.hosts = kHosts});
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

}  // namespace
}  // namespace tenure::sim
