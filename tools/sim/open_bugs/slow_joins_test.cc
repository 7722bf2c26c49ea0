#include "sim/stories/slow_joins.h"

namespace tenure::sim {
namespace {

// B1.
TEST(SlowJoins, LeaveRoomOnANarrowerDisk) {
  for (uint64_t seed = 1; seed <= 6 && !HasFailure(); ++seed) {
    Stage cluster({.seed = seed, .hosts = 200});
    expect_room_for_the_holder(cluster, 0.7);
  }
}

}  // namespace
}  // namespace tenure::sim
