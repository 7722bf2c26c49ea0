// R300. No daemon lives for a drain check, and each dies with a pulse in flight.

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

TEST(AimedKills, ResetNoHost) {
  Stage cluster;
  cluster.slow({kA, kB, kC}, {.latency = 30ms}, kForGood);
  for (int crash = 0; crash < 100; ++crash) {
    cluster.wait(510ms);
    sends_a_pulse(cluster, 1500ms);
    cluster.kill_daemon(kHolder, 500ms);
  }
  cluster.wait(1min);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
