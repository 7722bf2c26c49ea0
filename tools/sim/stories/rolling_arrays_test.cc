// T96. Arrays are taken down one at a time, and hosts only leave and join.

#include "sim/stories/rolling_arrays.h"

#include "sim/stories/last_release.h"
#include "sim/stories/stranded_record.h"

namespace tenure::sim {
namespace {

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

// H54.
TEST_P(RollingArrays, OpenNoDisputeOnceAHostHasJoinedWithEveryArrayUp) {
  leave();
  // As after more blind claims than a pulse can name.
  keep_editing_pulses(cluster, kHolder, id, [](Pulse& pulse) { pulse.forerunners = {}; });
  join(kHolder, id);
  leave();
  cluster.start_disk(kC);
  cluster.wait(3min);
  cluster.world.start(kRival);
  ASSERT_TRUE(cluster.joins(kRival));
  cluster.wait(5s);
  cluster.kill_disk(kC);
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

// H35.
TEST(RestoredArray, HasItsStrandedRecordRewrittenByTheNextHostToJoin) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster({.seed = seed});
    const HostId id = strand_a_tagged_record(cluster);
    cluster.world.start(kRival);
    ASSERT_TRUE(cluster.joins(kRival));
    cluster.wait(5s);
    cluster.kill_disk(kA);
    cluster.world.start(kHolder);
    ASSERT_TRUE(cluster.joins(kHolder));
    EXPECT_EQ(cluster.id_of(kRival), id);
    EXPECT_THAT(cluster.acquire(kHolder, "new", 20s), granted());
  }
}

}  // namespace
}  // namespace tenure::sim
