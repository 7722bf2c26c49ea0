// What a host cannot tell from a disk that has forgotten.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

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
