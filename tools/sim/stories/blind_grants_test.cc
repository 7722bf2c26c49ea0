// R343. A probation and the wait for blind trust end together, in either order.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(BlindGrants, ComeAFenceTimeAndADrainAfterARestartWhateverTheDraw) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Stage cluster({.seed = seed});
    cluster.wait(2min);
    cluster.kill_disk(kA);
    cluster.wait(5s);
    cluster.crash_disk(kB, 10ms, 500ms);
    cluster.wait(500ms);
    const Story::Call& call = cluster.ask(kRival, image_on(kC), 5min);
    cluster.wait(kDefaultTimers.fence + kDrain + kRipe + 2 * kReconnect);
    EXPECT_TRUE(call.granted()) << seed;
  }
}

}  // namespace
}  // namespace tenure::sim
