// Hosts that have a sound majority, but only just, while something else goes wrong.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// Its peers' checks of A and B pass before those of C.
TEST(ShortOfADisk, AHostGetsItsIdBackThoughOneDiskIsSlowToDrain) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster({.seed = seed});
    cluster.wait(1min);
    cluster.cut({kHolder}, {kA}, Cut::kErrors, kForGood, Traffic::kWrites);
    cluster.slow({kC}, {.latency = 300ms}, kForGood);
    cluster.wait(40s);
    cluster.reboot(kHolder, {.host_id = cluster.id_of(kHolder)});
    EXPECT_TRUE(cluster.joins(kHolder, 1min));
  }
}

// The read asks A, and then waits long for another disk that it may ask.
TEST(ShortOfADisk, AReadThatHasWaitedLongSoonPassesOverAHungDisk) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster({.seed = seed});
    cluster.wait(1min);
    cluster.stall({kA}, kForGood);
    cluster.wait(40s);
    const Instant restarted = cluster.now();
    const Story::Call& call = cluster.ask(kRival, image_on(kB), 10min);
    cluster.upon(kRival, {Moment::kReadSent, 1}, [&] {
      for (const DiskNumber disk : {kB, kC}) cluster.crash_disk(disk, 0ms, 1s);
    });
    EXPECT_THAT(cluster.await(call), granted());
    EXPECT_LT(to_seconds(call.returned - restarted), 52);
  }
}

// C lacks the last pulse of the host that stopped, and so is unshared until that host's verdict.
TEST(ShortOfADisk, AHostThatJoinsJustAfterARestoreRenewsOnThatDisk) {
  for (const bool leaves : {true, false}) {
    SCOPED_TRACE(leaves);
    Stage cluster({.hosts = 6});
    const Storage old = cluster.contents(kC);
    cluster.wait(40s);
    cluster.wait_for_renewal(kRival);
    if (leaves) {
      cluster.clients(kRival).shut_down([] {});
      cluster.wait(100ms);
    }
    cluster.kill_host(kRival);
    cluster.swap_disk(kC, old);
    cluster.wait(100ms);
    cluster.world.start(kRival);
    ASSERT_TRUE(cluster.joins(kRival));
    cluster.hide(kRival, {kB});
    cluster.wait(3min);
    EXPECT_EQ(cluster.resets(), 0);
  }
}

}  // namespace
}  // namespace tenure::sim
