// H54. Nothing on the disks that answer shows that a blind claimant has ended.

#include "sim/stories/last_release.h"
#include "sim/stories/late_records.h"
#include "sim/stories/rolling_arrays.h"

namespace tenure::sim {
namespace {

TEST_P(RollingArrays, OpenNoDisputeIfTheNextHolderRanTheLastRelease) {
  leave();
  pulse_as_the_last_release(cluster, kHolder, id);
  join(kHolder, id);
  leave();
  expect_no_dispute();
}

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

TEST_P(LateRecords, OpenNoDisputeIfEveryDaemonStopsAsTheyLand) {
  await_the_verdict();
  const Range table{cluster.layout().record(1), cluster.layout().host_ids};
  const auto records = [&](DiskNumber disk) {
    return *cluster.contents(disk).read(table.first, table.count);
  };
  const std::array before{records(kA), records(kB), records(kC)};
  const auto has_landed = [&] {
    return std::ranges::all_of(Disks{kA, kB, kC},
                               [&](DiskNumber disk) { return records(disk) != before[disk]; });
  };
  cluster.world.run_until(has_landed, 5s, 50us);
  for (const HostNumber host : {kRival, kWitness}) cluster.kill_daemon(host, 1s);
  cluster.wait(15s);
  expect_no_dispute_after_a_reload(kWitness);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateRecords, testing::Values(2));

}  // namespace
}  // namespace tenure::sim
