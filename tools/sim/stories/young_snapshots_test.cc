// A host boots on snapshots of most of the disks, which are a few renewals old.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// As on a real machine, the peers wake a little late for each renewal.
void wait_with_late_wakings(Stage& cluster, Duration length) {
  for (const Instant end = cluster.now() + length; cluster.now() < end; cluster.wait(47ms)) {
    for (const HostNumber host : {kHolder, kWitness}) cluster.freeze(host, Part::kDaemon, 40ms);
  }
}

// P25.
TEST(Snapshots, AreNoticedAfterFourRenewalsWithTheShortestTimers) {
  for (Duration phase = 0s; phase < 2s; phase += 250ms) {
    Stage cluster({.timers = *Timers::custom(1s, 10s)});
    cluster.kill_host(kRival);
    cluster.wait(1min);
    wait_with_late_wakings(cluster, 3s + phase);
    for (const DiskNumber disk : {kA, kB}) {
      cluster.begin_doubt(disk);
      cluster.divert({kRival}, disk, cluster.contents(disk), kForGood);
    }
    wait_with_late_wakings(cluster, 4300ms);
    cluster.world.start(kRival);
    if (cluster.world.run_until([&] { return cluster.id_of(kRival).has_value(); }, 1s, 1ms))
      EXPECT_THAT(cluster.acquire(kRival, "vm"), testing::Not(granted())) << to_seconds(phase);
    cluster.wait(1s);
    EXPECT_EQ(cluster.view(kRival).disks.at(kA).state, DiskState::kUnshared);
  }
}

// P24.
TEST(YoungSnapshots, AreNoticedAfterFourSecondsThoughTheDisksWereSlowLately) {
  for (Duration phase = 0s; phase < 4s; phase += 500ms) {
    Stage cluster({.timers = *Timers::profile("fast")});
    cluster.kill_host(kRival);
    cluster.wait(1min);
    cluster.slow({kA, kB, kC}, {.latency = 500ms}, 20s);
    cluster.wait(40s + phase);
    for (const DiskNumber disk : {kA, kB}) {
      cluster.begin_doubt(disk);
      cluster.divert({kRival}, disk, cluster.contents(disk), kForGood);
    }
    cluster.wait(4500ms);
    cluster.world.start(kRival);
    cluster.world.run_until([&] { return cluster.id_of(kRival).has_value(); }, 1s, 1ms);
    EXPECT_FALSE(cluster.id_of(kRival) &&
                 cluster.acquire(kRival, "vm").outcome == Outcome::kGranted)
        << to_seconds(phase);
  }
}

TEST(YoungSnapshots, AreNoticedAfterTwoRenewalsOfTheOnlyPeer) {
  for (const Duration interval : {1s, 5s}) {
    for (Duration phase = 0s; phase < 2 * interval; phase += interval / 4) {
      Stage cluster({.hosts = 2});
      cluster.kill_host(kRival);
      cluster.wait(1min);
      if (interval > 1s) cluster.slow({kA, kB, kC}, {.latency = 500ms}, 20s);
      cluster.wait(30s + phase);
      for (const DiskNumber disk : {kA, kB}) {
        cluster.begin_doubt(disk);
        cluster.divert({kRival}, disk, cluster.contents(disk), kForGood);
      }
      cluster.wait(2 * interval + 100ms);
      cluster.world.start(kRival);
      cluster.wait(100ms);
      EXPECT_EQ(cluster.world.boot(kRival)->daemon().node().vitals().disks.at(kA).status.state,
                DiskState::kUnshared)
          << to_seconds(interval) << " s apart, at " << to_seconds(phase);
    }
  }
}

}  // namespace
}  // namespace tenure::sim
