// T96. Arrays are taken down one at a time, and hosts only leave and join.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// Two hosts in turn have an ID while C is down, and leave. C returns, and B is restored to the time
// of the first, which was blind. So only A has the second's record, and C has neither's.
// Returns the ID. The witness runs, with the next one.
HostId strand_a_blind_hosts_record(
    Stage& cluster, const std::function<void()>& before_the_restore = [] {}) {
  const HostId id = cluster.unused_id();
  const auto leave = [&] {
    cluster.world.boot(kHolder)->stop();
    EXPECT_TRUE(cluster.world.run_until([&] { return !cluster.up(kHolder); }, 5min));
  };
  cluster.kill_disk(kC);
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
  cluster.world.start(kHolder, {.host_id = id});
  cluster.world.start(kWitness, {.host_id = id + 1});
  EXPECT_TRUE(cluster.joins(kHolder) && cluster.joins(kWitness));
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kB), 1min), granted());
  const Storage old_b = cluster.contents(kB);
  leave();
  cluster.world.start(kHolder, {.host_id = id});
  EXPECT_TRUE(cluster.joins(kHolder));
  leave();
  cluster.wait(2min);
  cluster.start_disk(kC);
  cluster.wait(3min);
  before_the_restore();
  cluster.swap_disk(kB, old_b);
  cluster.wait(5min);
  return id;
}

class RollingArrays : public testing::TestWithParam<uint64_t> {
 protected:
  // The holder joins blind. C returns to get its record, and goes down again.
  RollingArrays() {
    cluster.kill_disk(kC);
    for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
    cluster.kill_host(kHolder);
    join(kHolder, id);
    join(kWitness, id + 1);
    EXPECT_THAT(cluster.acquire(kHolder, image_on(kB), 1min), granted());
    cluster.start_disk(kC);
    cluster.wait(3min);
    cluster.kill_disk(kC);
  }

  void join(HostNumber host, HostId wanted) {
    cluster.world.start(host, {.host_id = wanted});
    ASSERT_TRUE(cluster.joins(host));
  }

  void leave() {
    cluster.world.boot(kHolder)->stop();
    ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.up(kHolder); }, 5min));
  }

  // C still has that record, and B alone is no majority of successors.
  void expect_a_grant() {
    cluster.wait(2min);
    cluster.start_disk(kC);
    cluster.wait(3min);
    cluster.kill_disk(kA);
    join(kHolder, other);
    EXPECT_THAT(cluster.acquire(kHolder, "new", 20s), granted());
    EXPECT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
    cluster.world.start(kRival, {.host_id = id});
    EXPECT_TRUE(cluster.joins(kRival, 20s));
  }

  Stage cluster{{.seed = GetParam()}};
  const HostId id = cluster.unused_id();
  const HostId other = (id + 1) % cluster.layout().host_ids + 1;
};

TEST_P(RollingArrays, HoldUpNoGrantForAHostThatLeft) {
  leave();
  join(kHolder, id);
  leave();
  expect_a_grant();
}

TEST_P(RollingArrays, HoldUpNoGrantAfterReloadsAndFurtherHoldersOfTheId) {
  for (int holder = 0; holder < 3; ++holder) {
    cluster.kill_host(kHolder);
    join(kHolder, id);
    cluster.wait(30s);
    cluster.kill_daemon(kHolder, 100ms);
    cluster.wait(1min);
  }
  leave();
  expect_a_grant();
}

// H54.
TEST_P(RollingArrays, HoldUpNoGrantAfterManyBlindClaims) {
  for (int claim = 0; claim < 17; ++claim) {
    for (const HostNumber host : {kHolder, kWitness}) cluster.kill_host(host);
    join(kHolder, id);
  }
  join(kWitness, id + 1);
  leave();
  expect_a_grant();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RollingArrays, testing::Range<uint64_t>(1, 5));

TEST(RestoredArray, HoldsUpNoGrantForAHostThatLeft) {
  Stage cluster;
  const HostId id = strand_a_blind_hosts_record(cluster);
  cluster.world.start(kHolder, {.host_id = (id + 1) % cluster.layout().host_ids + 1});
  ASSERT_TRUE(cluster.joins(kHolder));
  EXPECT_THAT(cluster.acquire(kHolder, "new", 5s), granted());
}

// H35.
TEST(StrandedRecords, HoldUpNoGrantWhileAnotherArrayIsDown) {
  Stage cluster;
  const HostId id = strand_a_blind_hosts_record(cluster);
  cluster.kill_disk(kA);
  cluster.world.start(kHolder, {.host_id = (id + 1) % cluster.layout().host_ids + 1});
  ASSERT_TRUE(cluster.joins(kHolder));
  EXPECT_THAT(cluster.acquire(kHolder, "new", 20s), granted());
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
  EXPECT_EQ(cluster.view(kHolder).problem, "");
}

// Nobody is left who knows of the heir.
TEST(StrandedRecords, HoldUpOnlyTheirOwnLeasesAndForAFenceTime) {
  Stage cluster;
  const HostId id = strand_a_blind_hosts_record(cluster, [&] { cluster.kill_host(kWitness); });
  cluster.world.start(kHolder, {.host_id = id + 1});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.kill_daemon(kHolder, 100ms);
  cluster.wait(1s);
  EXPECT_THAT(cluster.acquire(kHolder, "new", 1s), granted());
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kB), 5s).reason,
              HasSubstr("an earlier host of ID"));
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kB), kFailover - 5s), granted());
}

}  // namespace
}  // namespace tenure::sim
