// Pulses come every second, and yet leave a narrow array room for work.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

constexpr uint32_t kHosts = 100;
constexpr Speed kNarrow{.iops = 2 * kHosts, .mib_s = kHosts / 64.0};

double requests_per_host_and_second(Stage& cluster, DiskNumber disk, Duration length) {
  cluster.world.array(disk).take_io();
  cluster.wait(length);
  const judge::IoRecord io = cluster.world.array(disk).take_io();
  return static_cast<double>(io.reads + io.writes) / kHosts / to_seconds(length);
}

Duration next_interval(Stage& cluster) {
  cluster.wait_for_renewal(kHolder);
  const Instant last = cluster.now();
  cluster.wait_for_renewal(kHolder);
  return cluster.now() - last;
}

TEST(PulseCosts, AnIdleHostMakesFewRequestsBesideAPulseAndItsReadBack) {
  for (const bool on_luns : {false, true}) {
    Stage cluster({.hosts = kHosts, .hostility = {.numbers_luns = on_luns}});
    cluster.wait(1min);
    EXPECT_LT(requests_per_host_and_second(cluster, kA, 80s), 2.6) << on_luns;
  }
}

TEST(PulseCosts, NarrowArraysGetFewerPulsesUntilTheyAreWell) {
  Stage cluster({.hosts = kHosts});
  cluster.slow({kA, kB, kC}, kNarrow, 150s);
  cluster.wait(30s);
  EXPECT_LT(requests_per_host_and_second(cluster, kA, 2min), 1.4);

  cluster.wait(1min);
  EXPECT_LT(next_interval(cluster), 1100ms);
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(PulseCosts, OneNarrowArrayGetsFewerWhileTheOthersGetAll) {
  Stage cluster({.hosts = kHosts});
  cluster.slow({kA}, kNarrow, kForGood);
  cluster.wait(30s);
  EXPECT_LT(requests_per_host_and_second(cluster, kA, 2min), 1.4);
  EXPECT_LT(next_interval(cluster), 1100ms);
}

TEST(PulseCosts, AStallIsNoReasonToRideOutLessOfTheNext) {
  Stage cluster({.hosts = 8});
  for (const Duration stall : {3s, 30s, 30s}) {
    cluster.wait(5s);
    cluster.stall({kA, kB, kC}, stall);
    cluster.wait(stall);
  }
  cluster.wait(1min);
  EXPECT_EQ(cluster.resets(), 0);
}

// As long as with renewals that are always 10 s apart.
TEST(PulseCosts, HostsOnSlowArraysStillRideOutAStallOf25Seconds) {
  Stage cluster({.hosts = 20});
  cluster.slow({kA, kB, kC}, {.latency = 1s}, kForGood);
  cluster.wait(1min);
  cluster.stall({kA, kB, kC}, 25s);
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
