// T96. Arrays are taken down one at a time, and hosts only leave and join.

#include "sim/stories/stranded_record.h"

namespace tenure::sim {
namespace {

class RollingArrays : public testing::TestWithParam<uint64_t> {
 protected:
  // The holder joins blind. C returns to get its tagged record, and goes down again.
  RollingArrays() {
    cluster.kill_disk(kC);
    for (const HostNumber host : {kRival, kWitness}) cluster.kill_host(host);
    cluster.kill_host(kHolder);
    join(kHolder, id);
    join(kWitness, id + 1);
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

  // C still has the tagged record, and B alone is no majority of successors.
  void expect_no_dispute() {
    cluster.wait(2min);
    cluster.start_disk(kC);
    cluster.wait(3min);
    cluster.kill_disk(kA);
    join(kHolder, other);
    EXPECT_THAT(cluster.acquire(kHolder, "new", 20s), granted());
  }

  Stage cluster{{.seed = GetParam()}};
  const HostId id = cluster.unused_id();
  const HostId other = (id + 1) % cluster.layout().host_ids + 1;
};

TEST_P(RollingArrays, OpenNoDisputeAboutAHostThatLeft) {
  leave();
  join(kHolder, id);
  leave();
  expect_no_dispute();
}

TEST_P(RollingArrays, OpenNoDisputeAfterReloadsAndFurtherHoldersOfTheId) {
  for (int holder = 0; holder < 3; ++holder) {
    cluster.kill_host(kHolder);
    join(kHolder, id);
    cluster.wait(30s);
    cluster.kill_daemon(kHolder, 100ms);
    cluster.wait(1min);
  }
  leave();
  expect_no_dispute();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RollingArrays, testing::Range<uint64_t>(1, 5));

TEST(RestoredArray, OpensNoDisputeAboutAHostThatLeft) {
  Stage cluster;
  const HostId id = strand_a_tagged_record(cluster);
  cluster.world.start(kHolder, {.host_id = (id + 1) % cluster.layout().host_ids + 1});
  ASSERT_TRUE(cluster.joins(kHolder));
  EXPECT_THAT(cluster.acquire(kHolder, "new", 5s), granted());
}

}  // namespace
}  // namespace tenure::sim
