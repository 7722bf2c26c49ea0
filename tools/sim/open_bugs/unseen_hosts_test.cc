// What a host cannot tell from a disk that has forgotten.

#include "sim/stories/forgotten_generations.h"
#include "sim/stories/lost_claim.h"

namespace tenure::sim {
namespace {

// H19. A answers nobody for so long that it is down for everyone, while B forgets.
TEST(SilentDisks, LetNoBlindHostClaimAnEpochAgain) {
  Stage cluster;
  expect_a_new_epoch(cluster, [&] { cluster.slow({kA}, {.latency = 90s}, 5min); });
}

// H19. Only A has the holder's generation, and the rival's date is two hours behind.
TEST(SilentDisks, LetNoGenerationFallThoughAWallClockIsWrong) {
  const ExpectedBreach bug{"promise 2"};
  Stage cluster;
  expect_generations_to_rise(cluster, 2h);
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
