// S651. One slow answer makes a host skip a read-back, which counts as a gap in its pulses.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(OneSlowAnswer, AsAHostDiesStopsNoGrantWhileAnArrayIsDown) {
  Stage cluster({.hosts = 4});
  cluster.wait(1min);
  cluster.kill_disk(kC);
  cluster.wait(20s);
  cluster.slow({kA}, {.latency = 300ms}, 1500ms);
  cluster.wait(1500ms);
  cluster.kill_host(kHolder);
  cluster.wait(5s);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 10s), granted());
}

}  // namespace
}  // namespace tenure::sim
