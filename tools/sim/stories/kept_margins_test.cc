// Hosts ride out what their timers promise, on any chip and across restarts and failed commands.

#include "protocol/layout/notices.h"
#include "sim/stories/retiming.h"

namespace tenure::sim {
namespace {

TEST(KeptMargins, ACoarseChipResetsNoHostBeforeItsExpiry) {
  for (const Timers& timers : {kDefaultTimers, kRareRenewals}) {
    RetimedStage cluster({.timers = timers});
    cluster.wait(1min);
    cluster.kill_disk(kA);  // So the span cannot grow.
    cluster.reboot(kHolder, {.watchdog = kIntelsChip});
    ASSERT_TRUE(cluster.joins(kHolder));
    cluster.wait(20s);
    cluster.hide(kHolder, {kB, kC});
    cluster.wait(1s);
    Daemon& daemon = cluster.world.boot(kHolder)->daemon();
    EXPECT_TRUE(cluster.world.run_until([&] { return !daemon.member(); }, 1min, 1ms));
    EXPECT_TRUE(cluster.up(kHolder));
  }
}

TEST(KeptMargins, AJoinerWithACoarseChipOutlastsHeldWrites) {
  for (const Timers& timers : {profile("default"), profile("fast")}) {
    RetimedStage cluster({.timers = timers});
    cluster.wait(1min);
    cluster.stall({kA, kB, kC}, timers.ride_out() - 2s, Traffic::kWrites);
    cluster.reboot(kHolder, {.watchdog = kIntelsChip});
    EXPECT_TRUE(cluster.joins(kHolder));
    EXPECT_EQ(cluster.resets(), 0);
  }
}

TEST(KeptMargins, ARestartKeepsTheSpanOfSlowArrays) {
  RetimedStage cluster;
  cluster.slow({kA, kB, kC}, {.latency = 600ms}, kForGood);
  cluster.wait(5min);
  for (const Duration away : {10ms, 25000ms}) {
    ASSERT_EQ(cluster.fence_of(kHolder), 40s);
    cluster.kill_daemon(kHolder, away);
    cluster.wait(1min);
    EXPECT_EQ(cluster.fence_of(kHolder), 40s);
  }
}

TEST(KeptMargins, APauseDuringATakeoverCostsNoneOfAStall) {
  for (Duration phase = 0s; phase < 10s; phase += 700ms) {
    RetimedStage cluster({.hosts = 4});
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    cluster.ask(kRival, "vm", 5min);
    cluster.wait(3s);
    cluster.kill_host(kHolder);
    cluster.wait(25s);
    cluster.stall({kA, kB, kC}, 3s);
    cluster.wait(4s + phase);
    cluster.stall({kA, kB, kC}, 30s);
    cluster.wait(1min);
    EXPECT_EQ(cluster.resets(), 0);
  }
}

TEST(KeptMargins, SlowArraysCostNoneOfAHang) {
  for (const Duration slow_for : {40s, 300s}) {
    RetimedStage cluster;
    cluster.slow({kA, kB, kC}, {.latency = 700ms}, kForGood);
    cluster.wait(slow_for);
    for (Duration phase = 4300ms; phase > 0s && cluster.up(kHolder); phase -= 400ms) {
      cluster.wait_for_renewal(kHolder);
      cluster.wait(phase);
      cluster.freeze(kHolder, Part::kWholeHost, 9900ms);
      cluster.wait(20s);
    }
    EXPECT_EQ(cluster.resets(), 0);
  }
}

TEST(KeptMargins, AnHeirCallsNoDiskOkThatItCannotRenewOn) {
  Timers timers = profile("fast");
  timers.drain = 30s;
  RetimedStage cluster({.timers = timers});
  cluster.wait(2min);
  const HostId id = *cluster.id_of(kHolder);
  cluster.kill_disk(kA);
  cluster.reboot(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.wait(1min);
  cluster.start_disk(kA);
  cluster.wait(15s);
  const std::vector hosts = cluster.view(kRival).hosts;
  EXPECT_TRUE(std::ranges::find(hosts, id, &HostStatus::id)->lacks[kA]);

  for (int tries = 0; cluster.state_of(kA, kHolder) != DiskState::kOk; cluster.wait(1s))
    ASSERT_LT(++tries, 60);
  cluster.kill_disk(kB);
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(KeptMargins, AreNotUndoneByAnOlderCommandThatReachedAMinority) {
  RetimedStage cluster;
  cluster.wait(1min);
  cluster.cut({kRival, kWitness}, {kA}, Cut::kLoseRequests, 3min);
  cluster.cut({kHolder}, {kB, kC}, Cut::kLoseRequests, 3min, Traffic::kWrites);
  for (int tries = 0; tries < 2; ++tries) cluster.start_to_set("quick", kHolder);
  cluster.wait(3s);
  const auto marks = cluster.contents(kA).read(cluster.layout().marks(), 1);
  ASSERT_EQ(decode_marks(sector_at(*marks, 0)).setting.ride_out, profile("quick").ride_out());
  cluster.wait(45s);
  ASSERT_THAT(cluster.set_timers("fast"), succeeded());
  cluster.wait(3min);
  cluster.view(kRival);
  cluster.wait(1min);
  EXPECT_EQ(cluster.fence_of(kRival), profile("fast").fence);
}

}  // namespace
}  // namespace tenure::sim
