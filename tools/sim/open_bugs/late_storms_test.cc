// Failovers on arrays that are offered more than they can serve.

#include "sim/stories/storm.h"

namespace tenure::sim {
namespace {

// O12. The story of OverloadedStorm, with another seed.
TEST(FairArrays, LetNoOverloadDelayAFailover) {
  expect_a_failover_under_overload(disk::QueuePolicy::kFair, 4);
}

}  // namespace
}  // namespace tenure::sim
