// What a host cannot tell from a disk that has forgotten.

#include "sim/stories/lost_claim.h"

namespace tenure::sim {
namespace {

// H19. A answers nobody for so long that it is down for everyone, while B forgets.
TEST(SilentDisks, LetNoBlindHostClaimAnEpochAgain) {
  Stage cluster;
  expect_a_new_epoch(cluster, [&] { cluster.slow({kA}, {.latency = 90s}, 5min); });
}

// H19. Only A has the holder's generation.
TEST(SilentDisks, LetNoGenerationFall) {
  Stage cluster;
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
  const Storage old_b = cluster.contents(kB);
  cluster.kill_disk(kC);
  cluster.world.start(kHolder);
  cluster.wait(30min);
  const Generation first = cluster.acquire(kHolder, image_on(kB), 1min).generation;
  cluster.kill_host(kHolder);
  cluster.start_disk(kC);
  cluster.swap_disk(kB, old_b);
  cluster.hide(kRival, {kA});
  cluster.world.start(kRival);
  EXPECT_GT(cluster.acquire(kRival, image_on(kB), 5min).generation, first);
}

// G6h. To the stray it is a restore of two arrays, and it marks both stale for everybody.
TEST(OldSnapshots, OfOneRunningHostStopNobodyElse) {
  constexpr HostNumber kStray = 3;
  Stage cluster({.hosts = 4});
  const Storage old[] = {cluster.contents(kA), cluster.contents(kB)};
  ASSERT_THAT(cluster.acquire(kStray, "kept"), granted());
  cluster.wait(2min);
  for (const DiskNumber disk : {kA, kB}) cluster.divert({kStray}, disk, old[disk], kForGood);
  for (int turn = 0; turn < 12 && !HasFailure(); ++turn) {
    cluster.wait(5s);
    EXPECT_THAT(cluster.acquire(kRival, std::to_string(turn), 5s), granted());
  }
}

}  // namespace
}  // namespace tenure::sim
