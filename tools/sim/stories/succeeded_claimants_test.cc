// H57. On five disks, a blind claimant's ID can be used again before the stray's disk returns.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

class ClaimantsOnFiveDisks : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr DiskNumber kD = 3;
  static constexpr DiskNumber kE = 4;

  ClaimantsOnFiveDisks() : cluster({.seed = GetParam(), .disks = 5, .hostility = kHostile}) {
    while (judge::image_disk(lease, 5) != kB) lease += "x";
  }

  // Only A remembers the holder, and the drains of A, B and C that followed its verdict.
  void lose_a_stray(Duration lifetime) {
    for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
    const Storage old[] = {cluster.contents(kB), cluster.contents(kC)};
    for (const DiskNumber disk : {kD, kE}) cluster.kill_disk(disk);
    cluster.world.start(kHolder, {.host_id = id});
    ASSERT_TRUE(cluster.joins(kHolder));
    cluster.wait(lifetime);
    ASSERT_THAT(cluster.acquire(kHolder, "another", 1min), granted());
    cluster.kill_host(kHolder);
    cluster.world.start(kWitness);
    cluster.wait(3min);
    cluster.kill_host(kWitness);
    cluster.kill_disk(kA);
    for (const DiskNumber disk : {kD, kE}) cluster.start_disk(disk);
    for (const DiskNumber disk : {kB, kC}) cluster.swap_disk(disk, old[disk - kB]);
  }

  // The rival repeats that epoch, and dies with a write in B. Its ID is then used again.
  void succeed_a_claimant() {
    cluster.world.start(kRival, {.host_id = id});
    ASSERT_TRUE(cluster.joins(kRival));
    cluster.world.start(kWitness, {.host_id = id % cluster.layout().host_ids + 1});
    ASSERT_TRUE(cluster.joins(kWitness));
    cluster.wait(5min);
    ASSERT_THAT(cluster.acquire(kRival, lease, 5min), granted());
    cluster.stall({kB}, 1h, Traffic::kWrites);
    cluster.wait(1s);
    cluster.kill_host(kRival);
    cluster.wait(1min);
    cluster.world.start(kHolder, {.host_id = id});
    ASSERT_TRUE(cluster.joins(kHolder));
  }

  void expect_a_drain_once_a_returns() {
    cluster.start_disk(kA);
    cluster.wait(1min);
    for (const HostNumber host : {kWitness, kHolder}) {
      EXPECT_THAT(cluster.acquire(host, lease, 1min), testing::Not(granted()));
      cluster.kill_daemon(host, 100ms);
      cluster.wait(1s);
      EXPECT_THAT(cluster.acquire(host, lease, 1min), testing::Not(granted()));
    }
    EXPECT_THAT(cluster.acquire(kWitness, lease, 1h), granted());
  }

  Stage cluster;
  const HostId id = cluster.unused_id();
  std::string lease = "vm";
};

TEST_P(ClaimantsOnFiveDisks, AreDrainedOnceAnAuditHasClearedTheirFlag) {
  lose_a_stray(0s);
  succeed_a_claimant();
  cluster.hide(kWitness, {kE}, 5s);
  cluster.kill_daemon(kWitness, 100ms);
  cluster.wait(1min);
  expect_a_drain_once_a_returns();
}

TEST_P(ClaimantsOnFiveDisks, AreDrainedIfTheStrayRanLonger) {
  lose_a_stray(10min);
  succeed_a_claimant();
  cluster.wait(10min);
  cluster.kill_daemon(kHolder, 100ms);
  cluster.wait(1min);
  expect_a_drain_once_a_returns();
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClaimantsOnFiveDisks, testing::Range<uint64_t>(1, 7));

}  // namespace
}  // namespace tenure::sim
