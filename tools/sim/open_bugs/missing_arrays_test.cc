// One array is down for every host.

#include "sim/stories/forgotten_holder.h"

namespace tenure::sim {
namespace {

// K121.
TEST(MissingArray, KeepsNoHostFromTheFirstIdBehindAGate) {
  Stage cluster({.grouping = {.group_size = 4, .gate_span = 8}, .ids = 100});
  cluster.kill_disk(kC);
  cluster.reboot(kHolder, {.host_id = 12});
  EXPECT_TRUE(cluster.joins(kHolder, 10min));
}

// K123.
TEST(MissingArrays, AreDrainedForAForgottenHolderOfAnUnmappedLease) {
  expect_a_forgotten_holders_write_to_be_awaited(false);
}

}  // namespace
}  // namespace tenure::sim
