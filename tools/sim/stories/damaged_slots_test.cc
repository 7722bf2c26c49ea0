// journal/bugs/T645.md

#include "sim/stories/damaged_slots.h"

namespace tenure::sim {
namespace {

TEST(DamagedSlots, HoldUpNoLeaseWhileAnotherDiskIsDown) {
  DamagedSlot cluster;
  const Answered<LostList> list = cluster.try_list(kRival);
  ASSERT_TRUE(list) << list.error().reason;
  EXPECT_EQ(list->unlisted, 1);
  ASSERT_EQ(list->leases.size(), 1);
  EXPECT_THAT(cluster.await(cluster.start_rescue(kRival, list->leases[0])), granted());
  EXPECT_THAT(cluster.acquire(kRival, cluster.damaged, 10s), granted());
}

}  // namespace
}  // namespace tenure::sim
