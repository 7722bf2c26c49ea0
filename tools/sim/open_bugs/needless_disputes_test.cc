// H54. Nothing on the disks that answer shows that a blind claimant has ended.

#include "protocol/layout/pulse.h"
#include "sim/stories/late_records.h"
#include "sim/stories/rolling_arrays.h"

namespace tenure::sim {
namespace {

TEST_P(RollingArrays, OpenNoDisputeAfterManyBlindClaims) {
  for (size_t claim = 0; claim <= Pulse::Forerunners().size(); ++claim) {
    for (const HostNumber host : {kHolder, kWitness}) cluster.kill_host(host);
    join(kHolder, id);
  }
  join(kWitness, id + 1);
  leave();
  expect_no_dispute();
}

INSTANTIATE_TEST_SUITE_P(Seeds, RollingArrays, testing::Values(1));

TEST_P(LateRecords, OpenNoDisputeIfEveryHostStopsAsTheyLand) {
  await_the_verdict();
  await_the_landing();
  for (const HostNumber host : {kRival, kWitness}) cluster.reboot(host);
  ASSERT_TRUE(cluster.joins(kWitness));
  EXPECT_THAT(cluster.acquire(kWitness, "new", 5s), granted());
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateRecords, testing::Values(2));

}  // namespace
}  // namespace tenure::sim
