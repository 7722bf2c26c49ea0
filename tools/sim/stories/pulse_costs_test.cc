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

TEST(PulseCosts, AReadThatTheDisksAnswerSecondsApartStartsNoInquiryIntoEachHost) {
  Stage cluster({.hosts = kHosts});
  cluster.wait(20s);
  const auto reads_around_a_status = [&] {
    const Instant began = cluster.now();
    cluster.world.array(kA).take_io();
    cluster.status(kHolder);
    cluster.wait(began + 4s - cluster.now());
    return cluster.world.array(kA).take_io().reads;
  };
  const uint64_t usual = reads_around_a_status();

  const Range one_pulse{cluster.world.setup().layout().pulse(*cluster.id_of(kHosts - 1), 0)};
  cluster.hold_sectors(kHolder, {kB, kC}, {one_pulse}, 2900ms);
  // An inquiry takes eight reads for each host.
  EXPECT_LT(reads_around_a_status(), usual + 3 * kHosts);
}

TEST(PulseCosts, NarrowArraysGetFewerPulsesUntilTheyAreWell) {
  Stage cluster({.hosts = kHosts});
  cluster.slow({kA, kB, kC}, kNarrow, 330s);
  cluster.wait(30s);
  // Until the spans have grown, only the read-backs are rarer.
  EXPECT_LT(requests_per_host_and_second(cluster, kA, 3min), 1.7);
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

// One host's survey would outlast the others' turns, and pulses would wait behind them all.
TEST(PulseCosts, FewHostsSurveyADiskThatSlowsDownJustAfterAnotherStalls) {
  Stage cluster({.hosts = kHosts});
  cluster.wait(10s);
  cluster.stall({kC}, 10s);
  cluster.wait(700ms);
  cluster.slow({kA}, {.latency = 75ms, .iops = 2.5 * kHosts, .mib_s = 1}, 10s);
  cluster.wait(500ms);
  cluster.world.array(kA).take_io();
  cluster.wait(9s);
  const size_t survey = 2 * kHosts * kSectorBytes;
  EXPECT_LT(cluster.world.array(kA).take_io().read_bytes / survey, kHosts / 3);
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

// N6. The hosts' phases differ, so some of them meet the fault just before a pulse.
TEST(PulseCosts, ASlowSpellIsNoReasonToRideOutLessOfAStallOrAHang) {
  for (const bool hangs : {false, true}) {
    Stage cluster({.hosts = 20});
    cluster.kill_disk(kA);
    cluster.slow({kB}, {.latency = 400ms}, 30s);
    cluster.wait(28s);
    if (hangs) {
      for (HostNumber host = 0; host < 20; ++host) cluster.freeze(host, Part::kWholeHost, 9900ms);
    } else {
      cluster.stall({kB, kC}, 30s);
    }
    cluster.wait(2min);
    EXPECT_EQ(cluster.resets(), 0) << hangs;
  }
}

// Its drain check takes only two seconds, now that it is quick again.
TEST(PulseCosts, NorIsAWriteThatFailedDuringThatSpell) {
  Stage cluster({.hosts = 20});
  cluster.slow({kA, kB, kC}, {.latency = 900ms}, 15s);
  cluster.wait(10s);
  cluster.crash_disk(kA, 1ms, 10s);
  cluster.wait(15500ms);
  cluster.stall({kA, kB, kC}, 30s);
  cluster.wait(2min);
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
