// A spare ID's will need not have been filled on every disk.

#include "sim/stories/spare_will.h"

namespace tenure::sim {
namespace {

// journal/bugs/R440.md
// The bug must outlive the cluster.
struct ListedAsLost {
  ExpectedBreach bug{"as lost"};
};
class ZeroedReceipt : ListedAsLost, public SpareWill {};

TEST_F(ZeroedReceipt, ListsNoStoppedGuestWhoseOnlyReceiptAtHandIsZeroedOnAnUnfilledDisk) {
  keep_the_holder_from_b();
  const std::vector written = stop_a_lost_guest_without_c();
  cluster.wait(10s);  // Their writer looks back at them once.
  for (const SectorNo sector : written) cluster.contents(kB).write(sector, Bytes(kSectorBytes));
  cluster.lose_sight(kWitness, kA);
  EXPECT_THAT(cluster.names(kWitness), testing::Not(testing::Contains(image_on(kB))));
}

// journal/bugs/R430.md
TEST_F(SpareWill, WithOldDataThatItsHostNeverSawIsListedWhileAnotherDiskIsDown) {
  die_with_old_data_on_b(kForGood);
  EXPECT_EQ(cluster.names(kRival), Names{"vm"});
}

}  // namespace
}  // namespace tenure::sim
