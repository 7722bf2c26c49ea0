// Drain checks that are safe, and keep a lease for longer than an operator expects.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// T32. The limit is the fence time, 5 s and 25 times the longest wait for a request.
TEST(LateDrains, AFailoverIsOnTimeOnAnArrayThatServesInBursts) {
  Stage cluster;
  const std::string image = image_on(kB);
  ASSERT_THAT(cluster.acquire(kHolder, image), granted());
  cluster.kill_host(kHolder);
  const Instant died = cluster.now();
  const Story::Call& call = cluster.ask(kRival, image, 10min);
  for (int burst = 0; burst < 200; ++burst) {
    cluster.stall({kB}, 1800ms);
    cluster.wait(1840ms);
  }
  ASSERT_THAT(cluster.await(call), granted());
  EXPECT_LE(to_seconds(call.returned - died), 94);
}

// T34. On a SAN, an array's death breaks the paths to it.
TEST(LateDrains, AnUnmappedLeaseIsReleasedCleanlyWhileAnotherArrayIsDown) {
  Stage cluster;
  cluster.wait(2min);
  const Ask ask{.lease = image_on(kA), .wait = 75s, .names_disk = false};
  ASSERT_THAT(cluster.await(cluster.ask(kHolder, ask)), granted());
  cluster.wait(1s);
  cluster.kill_disk(kC);
  cluster.world.boot(kHolder)->daemon().break_a_path(kC);
  cluster.wait(30s);
  cluster.clients(kHolder).release(ask.lease);

  EXPECT_THAT(cluster.await(cluster.ask(kRival, ask)), granted());
}

}  // namespace
}  // namespace tenure::sim
