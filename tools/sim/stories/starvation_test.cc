// Two arrays offer the least that they may, and the third is away.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// Each bout can cost a host one of its four slots, and hints get too few turns to free any.
TEST(Starvation, BoutsOfErrorsDoNotUseUpAHostsSlots) {
  constexpr uint32_t kHosts = 30;
  Stage cluster({.hosts = kHosts});
  cluster.stall({kC}, kForGood);
  cluster.slow({kA, kB}, {.latency = 2s, .iops = 2 * kHosts, .mib_s = kHosts / 64.0}, kForGood);
  for (int second = 0; second < 1200; ++second) {
    if (second % 60 == 59) cluster.cut(cluster.world.all_hosts(), {kA, kB}, Cut::kErrors, 2s);
    for (HostNumber host = second % 3; host < kHosts; host += 3)
      cluster.ask(host, {.lease = fmt::format("{}-{}", host, second), .wait = 30s, .hold = 10ms});
    cluster.wait(1s);
  }
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(Starvation, ComparingSlowDisksCostsNoMoreReadsThanOneHostsWould) {
  Stage cluster({.hosts = 200});
  cluster.slow({kA, kB}, {.latency = 2s}, kForGood);
  const auto sectors_read_in_two_minutes = [&] {
    cluster.wait(1min);
    cluster.world.array(kA).take_io();
    cluster.wait(2min);
    return cluster.world.array(kA).take_io().read_bytes / kSectorBytes;
  };
  cluster.slow({kC}, {.latency = 2s}, 3min);
  const uint64_t with_three = sectors_read_in_two_minutes();
  cluster.kill_disk(kC);

  // The two disks also share the third's other reads.
  EXPECT_LT(sectors_read_in_two_minutes(),
            1.5 * with_three + 20 * survey_of(cluster.layout()).sectors());
}

// Several hosts begin together. Idle hosts write only pulses, and a comparer its count.
TEST(Starvation, OneHostComparesSlowDisksWhileAThirdIsAway) {
  constexpr uint32_t kHosts = 200;
  Stage cluster({.hosts = kHosts, .timers = kRareRenewals});
  cluster.wait(30s);  // The first sweep of the wills would add to the writes.
  cluster.slow({kA, kB}, {.latency = 3s, .jitter = 0us}, kForGood);
  cluster.wait(1min);
  cluster.kill_disk(kC);
  cluster.wait(1min);
  cluster.world.array(kA).take_io();
  cluster.wait(2min);

  const uint64_t counts = cluster.world.array(kA).take_io().writes - 2 * 12 * kHosts;
  EXPECT_THAT(counts, testing::AllOf(testing::Gt(10), testing::Lt(27)));
}

}  // namespace
}  // namespace tenure::sim
