// H60. Each crash of a daemon can cost a slot of its ring, and a slow disk is slow to give it back.

#include "sim/stories/rings.h"
#include "sim/stories/unlucky_draws.h"

namespace tenure::sim {
namespace {

// The last crash comes so long after the others that the host must ride it out.
TEST(SpentRings, LeaveASlotForADaemonThatCrashesAgainMuchLater) {
  const Timers timers = *Timers::custom(1s, 15500ms);
  Stage cluster({.timers = timers});
  cluster.wait(1min);
  cluster.kill_disk(kA);
  cluster.slow({kC}, {.latency = 700ms, .iops = 60}, kForGood);
  cluster.wait(1min);
  for (int crash = 0; crash < 4; ++crash) crash_during_a_pulse(cluster);
  cluster.wait(timers.fence + timers.renew + kDrain);
  crash_during_a_pulse(cluster);
  cluster.wait(1min);

  EXPECT_EQ(cluster.resets(), 0);
}

// The daemon serves no client while it regains its slots.
TEST(SpentRings, OutlastAClientThatCrashesEveryDaemonInMidPulse) {
  for (const Duration latency : {30ms, 100ms, 1000ms}) {
    Stage cluster({.hostility = kHostile});
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    cluster.slow({kA, kB, kC}, {.latency = latency}, kForGood);
    for (int crashes = 0; crashes < 200;) {
      ASSERT_TRUE(sends_a_pulse(cluster, 1min));
      if (cluster.world.boot(kHolder)->daemon().node().vitals().regains_slots) continue;
      ++crashes;
      cluster.kill_daemon(kHolder, 500ms);
      cluster.wait(510ms);
    }
    cluster.wait(1min);
    EXPECT_EQ(cluster.resets(), 0);
  }
}

// More breaks can spend the other slots, and reset the host: see A502.
TEST(SpentRings, ShutNoClientOutForGoodIfTheDisksNeverDrain) {
  expect_to_serve_through_breaks(20, 1);
}

TEST(SpentRings, ShutNoClientOutForALongDrain) {
  Timers timers = kDefaultTimers;
  timers.drain = 1min;
  Stage cluster({.timers = timers});
  cluster.wait(2min);
  cluster.slow({kA, kB, kC}, {.latency = 30ms}, kForGood);
  for (int crash = 0; crash < 3; ++crash, cluster.wait(510ms)) {
    ASSERT_TRUE(sends_a_pulse(cluster, 1min));
    cluster.kill_daemon(kHolder, 500ms);
  }
  EXPECT_FALSE(cluster.world.boot(kHolder)->daemon().node().vitals().regains_slots);
}

}  // namespace
}  // namespace tenure::sim
