// H34. A blind claimant dies while it writes its record, and that lands after the verdict.

#include "sim/stories/late_records.h"

namespace tenure::sim {
namespace {

TEST_P(LateRecords, OpenNoDisputeForALaterDaemon) {
  EXPECT_THAT(cluster.acquire(kRival, lease, 47s), granted());
  cluster.wait(1s);
  cluster.kill_daemon(kWitness, 100ms);
  cluster.wait(1s);
  EXPECT_THAT(cluster.acquire(kWitness, "new", 5s), granted());
}

// H52.
TEST_P(LateRecords, OpenNoDisputeIfTheJudgeStopsBeforeTheDrain) {
  const HostNumber judge = await_the_verdict();
  cluster.kill_host(judge);
  cluster.wait(15s);
  expect_no_dispute_after_a_reload(judge == kRival ? kWitness : kRival);
}

// H54.
TEST_P(LateRecords, OpenNoDisputeIfEveryDaemonStopsAsTheyLand) {
  await_the_verdict();
  await_the_landing();
  for (const HostNumber host : {kRival, kWitness}) cluster.kill_daemon(host, 1s);
  cluster.wait(15s);
  expect_no_dispute_after_a_reload(kWitness);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateRecords, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace tenure::sim
