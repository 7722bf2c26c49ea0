// journal/bugs/T204.md

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(OneSlowDisk, LeavesAFailoverWithinItsPromise) {
  for (Duration latency = 500ms; latency < 1500ms && !HasFailure(); latency += 50ms) {
    Stage cluster({.hosts = 6});
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
    const Story::Call& call = cluster.ask(kRival, image_on(kB), 5min);
    cluster.wait(1min);
    cluster.slow({kA}, {.latency = latency}, kForGood);
    cluster.wait_for_renewal(kHolder);
    cluster.kill_host(kHolder);
    const Instant died = cluster.now();
    EXPECT_THAT(cluster.await(call), granted());
    EXPECT_LE(to_seconds(call.returned - died), to_seconds(kFailover));
  }
}

}  // namespace
}  // namespace tenure::sim
