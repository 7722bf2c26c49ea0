// A510. The host dies before it can write the lost definition again.

#include "sim/stories/rolled_back_wills.h"

namespace tenure::sim {
namespace {

TEST(UnripeWills, GiveNoOldDefinition) {
  RolledBackWills cluster;
  cluster.lose_a_definition(1s);
  cluster.forget_a();
  EXPECT_EQ(cluster.body(kWitness, cluster.vm), "new");
}

}  // namespace
}  // namespace tenure::sim
