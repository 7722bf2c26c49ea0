// Two hosts share no disk that keeps its writes, and no connection breaks.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::Not;

// The holder reaches A and B, and the rival A and C. Only the holder sees what it writes to A.
TEST(LyingDisks, AHolderOutlivesASplitOfTheOnlySharedDisk) {
  Stage cluster;
  cluster.kill_host(kWitness);
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kB});
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  cluster.begin_doubt(kA);
  cluster.divert({kHolder}, kA, cluster.contents(kA), kForGood);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA), 5min), Not(granted()));
}

// journal/bugs/S180.md
TEST(LyingDisks, AHolderOutlivesARollbackOfItsReturn) {
  Stage cluster({.hosts = 2});
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kB});
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  const Story::Call& call = cluster.ask(kRival, image_on(kA), 5min);
  cluster.cut({kHolder}, {kA}, Cut::kHoldRequests, 25s);
  cluster.wait(25s - 10ms);
  cluster.freeze(kRival, Part::kDaemon, 2s);
  cluster.wait(5ms);
  const Storage old = cluster.contents(kA);
  cluster.wait(1500ms);
  cluster.hide(kHolder, {kA});
  cluster.roll_back_unseen(kA, old);
  cluster.await(call);
  EXPECT_LT(cluster.reset_at(kHolder).value_or(cluster.now()), call.returned);
}

// journal/bugs/S181.md. The holder's ballot passes over C, and the rival's over B.
TEST(LyingDisks, AGrantOutlivesARollbackWhileEveryArrayIsSlow) {
  for (Duration phase = 0s; phase < 10s; phase += 1s) {
    Stage cluster({.hosts = 2});
    cluster.slow({kA, kB, kC}, {.latency = 1600ms}, kForGood);
    cluster.wait(1min + phase);
    const Storage old = cluster.contents(kA);
    cluster.hide(kHolder, {kC});
    ASSERT_THAT(cluster.acquire(kHolder, "vm", 2min), granted());
    cluster.hide(kHolder, {kA});
    cluster.hide(kRival, {kB});
    cluster.roll_back_unseen(kA, old);
    EXPECT_THAT(cluster.acquire(kRival, "vm"), Not(granted()));
  }
}

TEST(LyingDisks, AHostWithNothingButSnapshotsGrantsNothing) {
  Stage cluster;
  cluster.wait(2min);
  for (const DiskNumber disk : {kA, kB, kC})
    cluster.divert({kRival}, disk, cluster.contents(disk), kForGood);
  cluster.wait(500ms);
  ASSERT_THAT(cluster.acquire(kHolder, "vm", 10s), granted());
  EXPECT_THAT(cluster.acquire(kRival, "vm", 2min), Not(granted()));
}

}  // namespace
}  // namespace tenure::sim
