// R220. Stories that pass on their own seeds, and miss their limits on others.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(OtherDraws, LeaveAFailoverBesideASlowDiskWithinItsPromise) {
  for (int seed = 1; seed <= 2000 && !HasFailure(); ++seed) {
    Stage cluster({.seed = static_cast<uint64_t>(seed), .hosts = 6});
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
    const Story::Call& call = cluster.ask(kRival, image_on(kB), 5min);
    cluster.wait(1min);
    cluster.slow({kA}, {.latency = 500ms + seed % 20 * 50ms}, kForGood);
    cluster.wait_for_renewal(kHolder);
    cluster.kill_host(kHolder);
    cluster.wait(kFailover);
    EXPECT_TRUE(call.granted()) << seed;
  }
}

}  // namespace
}  // namespace tenure::sim
