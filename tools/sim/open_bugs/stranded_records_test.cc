// H35. The only array that shows a blind claimant's successor is down.

#include "sim/stories/stranded_record.h"

namespace tenure::sim {
namespace {

TEST(StrandedRecords, OpenNoDisputeWhileAnotherArrayIsDown) {
  Stage cluster;
  const HostId id = strand_a_tagged_record(cluster);
  cluster.kill_disk(kA);
  cluster.world.start(kHolder, {.host_id = (id + 1) % cluster.layout().host_ids + 1});
  ASSERT_TRUE(cluster.joins(kHolder));
  EXPECT_THAT(cluster.acquire(kHolder, "new", 20s), granted());
}

}  // namespace
}  // namespace tenure::sim
