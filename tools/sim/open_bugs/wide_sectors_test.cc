// R362. What is left of R361, on an array that serves hosts by turns.

#include "sim/stories/wide_sectors.h"

namespace tenure::sim {
namespace {

TEST(WideSectors, LetNoOverloadOfAFairArrayResetAHost) {
  for (uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed)
    expect_no_reset_on_wide_sectors(100, disk::QueuePolicy::kFair, seed);
}

}  // namespace
}  // namespace tenure::sim
