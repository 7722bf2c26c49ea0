// X11

#include "sim/stories/storm.h"

namespace tenure::sim {
namespace {

TEST(NarrowCaches, LetNoOverloadDelayAFailover) {
  expect_a_failover_under_overload(disk::QueuePolicy::kFair, 4, kTinyGroups);
}

}  // namespace
}  // namespace tenure::sim
