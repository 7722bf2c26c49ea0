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

// K123. B restarts, and so may have lost the claim of a dead host whose last write is queued at A.
TEST(BlindFleet, GrantsNothingThatNamesTheMissingArrayUntilItIsBack) {
  Stage cluster;
  cluster.wait(1min);
  cluster.kill_disk(kA);
  cluster.crash_disk(kB, 1ms, 100ms);
  cluster.wait(1min);
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kA)).reason,
              HasSubstr("could not compare every disk"));
  cluster.start_disk(kA);
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kA), 10s), granted());
}

}  // namespace
}  // namespace tenure::sim
