// A spare ID's will need not have been filled on every disk.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

using testing::ElementsAre;

constexpr HostId kSpare = 12;

class SpareWill : public testing::Test {
 protected:
  LostStage cluster{{.grouping = {.group_size = 4, .gate_span = 8}, .ids = 100}};
  const Range will = cluster.full_layout(kRival).will(kSpare);
};

TEST_F(SpareWill, ListsNoStoppedGuestWhoseReceiptsAreDamaged) {
  const std::string lease = image_on(kB);
  cluster.reboot(kHolder, {.host_id = kSpare});
  cluster.run_guest(kHolder, lease, "x");
  cluster.run_guest(kHolder, "other", "x");
  cluster.bury(kHolder);
  cluster.wait(1min);
  Storage before = cluster.contents(kA);
  cluster.lose_sight(kRival, kC);
  ASSERT_THAT(cluster.await(cluster.ask(kRival, {.lease = lease, .wait = 1min, .hold = 0s})),
              granted());
  cluster.wait(1s);  // The receipt follows the grant.
  for (SectorNo sector = will.first; sector < will.end(); ++sector) {
    if (*before.read(sector, 1) == *cluster.contents(kA).read(sector, 1)) continue;
    for (const DiskNumber disk : {kA, kB}) cluster.corrupt(disk, sector);
  }
  cluster.wait(1s);
  EXPECT_THAT(cluster.names(kWitness), ElementsAre("other"));
}

TEST_F(SpareWill, WithOldDataOnOneDiskIsListedWhileAnotherIsDown) {
  cluster.reboot(kWitness, {.host_id = kSpare + 1});
  ASSERT_TRUE(cluster.joins(kWitness));
  Storage& disk = cluster.contents(kB);
  for (SectorNo sector = will.first; sector < will.end(); ++sector) {
    if (is_blank(*disk.read(sector, 1))) disk.write(sector, Bytes(kSectorBytes, 0xa5));
  }
  cluster.hide(kHolder, {kB}, 1min);
  cluster.reboot(kHolder, {.host_id = kSpare});
  cluster.run_guest(kHolder, "vm", "x");
  cluster.wait(3min);
  cluster.bury(kHolder);
  cluster.kill_disk(kA);
  EXPECT_THAT(cluster.names(kRival), ElementsAre("vm"));
}

}  // namespace
}  // namespace tenure::sim
