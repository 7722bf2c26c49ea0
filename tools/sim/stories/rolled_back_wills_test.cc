// A507. The write that was lost is sent again.

#include "sim/stories/rolled_back_wills.h"

namespace tenure::sim {
namespace {

TEST(RolledBackWill, GivesNoOldDefinitionToAHostWithEveryDisk) {
  RolledBackWills cluster;
  cluster.lose_a_definition();
  EXPECT_EQ(cluster.body(kWitness, cluster.vm), "new");
}

TEST(RolledBackWill, ListsNoStoppedGuestOnAHostWithEveryDisk) {
  RolledBackWills cluster;
  cluster.lose_a_receipt();
  EXPECT_EQ(cluster.names(kWitness), Names());
}

TEST(RolledBackWill, GivesNoOldDefinitionOnceTheOtherDiskHasDied) {
  RolledBackWills cluster;
  cluster.lose_a_definition();
  cluster.forget_a();
  EXPECT_EQ(cluster.body(kWitness, cluster.vm), "new");
}

TEST(RolledBackWill, ListsNoStoppedGuestOnceTheOtherDiskHasDied) {
  RolledBackWills cluster;
  cluster.lose_a_receipt();
  cluster.forget_a();
  EXPECT_EQ(cluster.names(kWitness), Names());
}

}  // namespace
}  // namespace tenure::sim
