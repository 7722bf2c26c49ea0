// A spare ID's will need not have been filled on every disk.

#include "sim/stories/spare_will.h"

namespace tenure::sim {
namespace {

using testing::ElementsAre;

TEST_F(SpareWill, ListsNoStoppedGuestWhoseReceiptsAreDamaged) {
  for (const SectorNo sector : stop_a_lost_guest_without_c()) {
    for (const DiskNumber disk : {kA, kB}) cluster.corrupt(disk, sector);
  }
  cluster.wait(1s);
  EXPECT_THAT(cluster.names(kWitness), ElementsAre("other"));
}

TEST_F(SpareWill, WithOldDataOnOneDiskIsListedWhileAnotherIsDown) {
  die_with_old_data_on_b(1min);
  EXPECT_THAT(cluster.names(kRival), ElementsAre("vm"));
}

}  // namespace
}  // namespace tenure::sim
