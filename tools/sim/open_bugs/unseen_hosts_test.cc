// What a host cannot tell from a disk that has forgotten.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// N1. The holder joins on A and B alone, and dies. B forgets it, and A is too slow for the witness
// to compare in time. The rival, which cannot reach A, claims the same epoch of the same ID.
TEST(LatePosts, LetNoBlindHostClaimAnEpochAgain) {
  Stage cluster;
  const HostId id = cluster.unused_id();
  const auto epoch_of = [&](HostNumber host) {
    return cluster.world.boot(host)->daemon().node().vitals().epoch;
  };
  cluster.kill_host(kHolder);
  cluster.kill_host(kRival);
  cluster.hide(kRival, {kA});
  cluster.wait(2min);
  cluster.hide(kWitness, {kA, kB}, 15s);
  const Storage old_b = cluster.contents(kB);
  cluster.cut({kHolder}, {kC}, Cut::kErrors, kForGood, Traffic::kWrites);
  cluster.world.start(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder, 1s));
  const Epoch first = epoch_of(kHolder);
  cluster.kill_host(kHolder);
  cluster.slow({kA}, {.latency = 30s}, 5min);
  cluster.swap_disk(kB, old_b);

  cluster.world.start(kRival, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kRival, 20min));
  EXPECT_GT(epoch_of(kRival), first);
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
