// R322. Arrays that are busy, but have no long queue, are no reason to ride out less.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

constexpr HostNumber kHosts = 20;

TEST(BusyArrays, LetHostsRideOutACutOrAHangWhileTheThirdIsDown) {
  for (const bool hangs : {false, true}) {
    Stage cluster({.hosts = kHosts});
    cluster.kill_disk(kA);
    cluster.slow({kB, kC}, {.latency = 400ms}, kForGood);
    cluster.wait(hangs ? 4min : 30s);
    for (HostNumber host = 0; host < kHosts / 2; ++host, cluster.wait(500ms)) {
      if (hangs) {
        cluster.freeze(host, Part::kWholeHost, 9900ms);
      } else {
        cluster.hide(host, {kB, kC}, 29500ms);
      }
    }
    cluster.wait(1min);
    EXPECT_EQ(cluster.resets(), 0) << hangs;
  }
}

TEST(BusyArrays, LetADaemonBeAwayAsLongAfterWriteErrors) {
  Stage cluster({.hosts = kHosts});
  cluster.slow({kA, kB, kC}, {.latency = 400ms}, kForGood);
  cluster.wait(20s);
  cluster.cut(cluster.world.all_hosts(), {kA, kB, kC}, Cut::kErrors, 1500ms, Traffic::kWrites);
  cluster.wait(3s);
  for (HostNumber host = 0; host < kHosts / 2; ++host, cluster.wait(500ms))
    cluster.kill_daemon(host, 29500ms);
  cluster.wait(1min);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
