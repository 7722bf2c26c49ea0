// One array is down for every host.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// K121.
TEST(MissingArray, KeepsNoHostFromTheFirstIdBehindAGate) {
  Stage cluster({.grouping = {.group_size = 4, .gate_span = 8}, .ids = 100});
  cluster.kill_disk(kC);
  cluster.reboot(kHolder, {.host_id = 12});
  EXPECT_TRUE(cluster.joins(kHolder, 10min));
}

// S160.
TEST(MissingArray, HoldsUpNoUnmappedLeaseAfterASecondRestarts) {
  Stage cluster;
  cluster.wait(2min);
  cluster.kill_disk(kA);
  cluster.wait(5s);
  cluster.crash_disk(kB, 10ms, 500ms);
  const Story::Call& call =
      cluster.ask(kRival, {.lease = "new", .wait = 5min, .names_disk = false});
  EXPECT_THAT(cluster.await(call), granted());
}

}  // namespace
}  // namespace tenure::sim
