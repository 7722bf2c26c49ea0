// journal/bugs/R403.md

#include "sim/stories/damaged_slots.h"

namespace tenure::sim {
namespace {

TEST(DamagedSlots, AreMendedBeforeAnotherDiskFails) {
  DamagedSlot cluster;
  EXPECT_THAT(cluster.names(kRival), testing::Contains(cluster.damaged));
}

}  // namespace
}  // namespace tenure::sim
