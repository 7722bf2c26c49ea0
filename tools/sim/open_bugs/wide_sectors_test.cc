// R362. A host reads a whole table before it knows that the array is narrow.

#include "sim/stories/wide_sectors.h"

namespace tenure::sim {
namespace {

TEST(WideSectors, LetNoHostBeResetAsAnOverloadBegins) {
  for (uint64_t seed = 1; seed <= 30 && !HasFailure(); ++seed)
    expect_no_reset_on_wide_sectors(100, disk::QueuePolicy::kFair, seed);
}

}  // namespace
}  // namespace tenure::sim
