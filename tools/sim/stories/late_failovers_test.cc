// The expected failures of R201 would hide a failover that came far later still, or a second
// holder.

#include "sim/stories/slow_second_paths.h"

namespace tenure::sim {
namespace {

TEST(LateFailovers, AreLateByNoMoreThanTheSlowDisksLatency) {
  EXPECT_LT(fail_over_beside_a_slow_second_path(), kFailover + 3s + kRipe);
  for (const Duration latency : {9s, 14s})
    EXPECT_LT(fail_over_beside_a_very_slow_disk(latency), kFailover + kRipe + latency);
}

}  // namespace
}  // namespace tenure::sim
