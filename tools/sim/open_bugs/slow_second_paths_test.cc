// journal/bugs/R201.md

#include "sim/stories/slow_second_paths.h"

namespace tenure::sim {
namespace {

TEST(SlowSecondPaths, DelayNoImageOnAnotherArray) {
  EXPECT_LT(fail_over_beside_a_slow_second_path(), kFailover);
}

TEST(OneVerySlowDisk, HardlyDelaysAFailover) {
  for (const Duration latency : {9s, 14s})
    EXPECT_LT(fail_over_beside_a_very_slow_disk(latency), kFailover + 5s);
}

}  // namespace
}  // namespace tenure::sim
