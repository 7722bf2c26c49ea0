// A502. No connection lives for a drain check, and some break with a pulse in flight.

#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

TEST(AimedBreaks, ResetNoHost) {
  Stage cluster;
  cluster.wait(1min);
  cluster.slow({kA, kB, kC}, {.latency = 30ms}, kForGood);
  for (int blip = 0; blip < 100 && cluster.up(kHolder); ++blip) {
    cluster.wait(400ms);
    sends_a_pulse(cluster, 1100ms);
    cluster.blip({kHolder}, {kA, kB, kC});
  }
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
