// A host dies while one array is paused and every lookout but the waiter hangs.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(HungLookouts, AndAPausedArrayDoNotPutOffAFailover) {
  const Timers timers = *Timers::custom(1s, 10s);
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster({.seed = seed, .hosts = 6, .timers = timers});
    cluster.wait(30s);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
    // Its last answers are slow, and no quick one follows.
    cluster.slow({kB}, {.latency = 200ms}, 1min);
    cluster.wait(3s);
    cluster.wait_for_renewal(kHolder);
    cluster.wait(900ms);
    for (HostNumber host = kWitness; host < 6; ++host) cluster.freeze(host, Part::kWholeHost, 2s);
    cluster.stall({kB}, 20s);
    cluster.wait(300ms);
    cluster.wait_for_renewal(kHolder);
    cluster.kill_host(kHolder);
    const Instant died = cluster.now();
    const Story::Call& call = cluster.ask(kRival, image_on(kA), 20s);
    EXPECT_THAT(cluster.await(call), granted());
    EXPECT_LT(to_seconds(call.returned - died - kRipe - 2 * kVerdictSlack), 12);
  }
}

}  // namespace
}  // namespace tenure::sim
