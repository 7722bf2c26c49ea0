// A509. With the cache, a crowded array's queue can outlast the time that a late daemon has left.

#include "sim/stories/late_returns.h"

namespace tenure::sim {
namespace {

TEST(CrowdedCaches, LeaveRoomForEveryLateReturn) {
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed)
    EXPECT_EQ(late_returns::resets_on_a_crowded_array(kTinyGroups, seed), 0);
}

}  // namespace
}  // namespace tenure::sim
