// A spare ID's will need not have been filled on every disk.

#include "sim/stories/spare_will.h"

namespace tenure::sim {
namespace {

// journal/bugs/R429.md
TEST_F(SpareWill, ListsNoStoppedGuestWhoseReceiptsAreZeroed) {
  for (const SectorNo sector : stop_a_lost_guest_without_c()) {
    for (const DiskNumber disk : {kA, kB})
      cluster.contents(disk).write(sector, Bytes(kSectorBytes));
  }
  cluster.wait(1s);
  EXPECT_EQ(cluster.names(kWitness), Names{"other"});
}

// journal/bugs/R430.md
TEST_F(SpareWill, WithOldDataThatItsHostNeverSawIsListedWhileAnotherDiskIsDown) {
  die_with_old_data_on_b(kForGood);
  EXPECT_EQ(cluster.names(kRival), Names{"vm"});
}

}  // namespace
}  // namespace tenure::sim
