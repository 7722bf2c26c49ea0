// R602. One array stalls, and the others are as slow and narrow as the manual allows.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(StarvedRestarts, StopGrantsForUnderTwoMinutes) {
  constexpr uint32_t kHosts = 100;
  Stage cluster({.hosts = kHosts});
  cluster.slow({kA, kB}, {.latency = 2s, .iops = 2 * kHosts, .mib_s = kHosts / 64.0}, kForGood);
  cluster.stall({kC}, kForGood);
  cluster.wait(1min);
  for (HostNumber host = 0; host < kHosts; ++host) cluster.kill_daemon(host, 2s);
  cluster.wait(3s);
  const Story::Call& call = cluster.ask(kRival, image_on(kA), 10min);
  cluster.wait(2min);
  EXPECT_TRUE(call.granted());
}

}  // namespace
}  // namespace tenure::sim
