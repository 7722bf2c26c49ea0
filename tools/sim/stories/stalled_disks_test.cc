// A disk that stalls keeps its connections.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// H12. B restarts while A is stalled. A then answers for five minutes, and nobody compares it.
TEST(StalledDisks, EndBlindTrustWhenTheyAnswerAgain) {
  Stage cluster;
  cluster.wait(1min);
  cluster.stall({kA}, 2min);
  cluster.crash_disk(kB, 1ms, 100ms);
  cluster.wait(7min);
  cluster.kill_disk(kA);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 1min), granted());
}

// H13. Only C has a dead host's area, and it has been silent for minutes.
TEST(StalledDisks, AreNotAwaitedByEveryBallot) {
  Stage cluster;
  const std::string lease = image_on(kA);
  const SectorNo area = cluster.layout().area(*cluster.id_of(kHolder));
  ASSERT_THAT(cluster.acquire(kHolder, lease), granted());
  cluster.kill_host(kHolder);
  for (const DiskNumber disk : {kA, kB}) cluster.corrupt(disk, area);
  cluster.stall({kC}, kForGood);
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kRival, lease, 1min), granted());
  cluster.release(kRival, lease);
  cluster.wait(1s);

  const Instant asked = cluster.now();
  const Story::Call& call = cluster.ask(kRival, lease, 1min);
  ASSERT_THAT(cluster.await(call), granted());
  EXPECT_LT(to_seconds(call.returned - asked - kRipe), 0.25);
}

}  // namespace
}  // namespace tenure::sim
