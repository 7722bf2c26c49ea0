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

// R429.
TEST_F(SpareWill, ListsNoStoppedGuestWhoseReceiptsAreZeroed) {
  for (const SectorNo sector : stop_a_lost_guest_without_c()) {
    for (const DiskNumber disk : {kA, kB})
      cluster.contents(disk).write(sector, Bytes(kSectorBytes));
  }
  cluster.wait(1s);
  EXPECT_EQ(cluster.names(kWitness), Names{"other"});
}

TEST_F(SpareWill, NorIfOneOfThoseDisksWasNeverFilled) {
  keep_the_holder_from_b();
  for (const SectorNo sector : stop_a_lost_guest_without_c()) {
    for (const DiskNumber disk : {kA, kB})
      cluster.contents(disk).write(sector, Bytes(kSectorBytes));
  }
  cluster.wait(1s);
  EXPECT_EQ(cluster.names(kWitness), Names{"other"});
}

TEST_F(SpareWill, OfAHostThatNeverHadOneDiskIsListedWhenAnotherFails) {
  keep_the_holder_from_b();
  cluster.reboot(kHolder, {.host_id = kSpare});
  cluster.run_guest(kHolder, "vm", "x");
  cluster.kill_disk(kA);
  cluster.wait(2 * kFailover);
  EXPECT_THAT(cluster.names(kRival), ElementsAre("vm"));
}

TEST_F(SpareWill, WithOldDataOnOneDiskIsListedWhileAnotherIsDown) {
  die_with_old_data_on_b(1min);
  EXPECT_THAT(cluster.names(kRival), ElementsAre("vm"));
}

}  // namespace
}  // namespace tenure::sim
