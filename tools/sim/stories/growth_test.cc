// Hosts join on spare IDs, behind gates, while the others run.

#include "protocol/layout/cell.h"
#include "protocol/layout/filler.h"
#include "sim/stories/lost_stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

using testing::ElementsAre;
using testing::Not;

// Three hosts have five IDs. The gates are for those up to 8, 16, 24 and so on.
constexpr HostId kSpare = 12;

class Growth : public testing::Test {
 protected:
  HostId open_ids(HostNumber host) { return cluster.full_layout(host).open_ids(); }
  Range gate() { return {cluster.layout().gate(cluster.layout().gate_of(kSpare))}; }
  bool is_open_on(DiskNumber disk) {
    return is_open_gate(sector_at(*cluster.contents(disk).read(gate().first, 1), 0));
  }
  SectorNo first_slot() { return cluster.full_layout(kRival).will(kSpare).first; }
  void move_holder_behind_a_gate() {
    cluster.reboot(kHolder, {.host_id = kSpare});
    cluster.run_guest(kHolder, "vm", "x");
  }

  LostStage cluster{{.grouping = {.group_size = 4, .gate_span = 8}, .ids = 100}};
};

TEST_F(Growth, ARivalFindsAHolderBehindAGateThatItHasNotSeenOpen) {
  cluster.freeze(kRival, Part::kDaemon, 4s);
  move_holder_behind_a_gate();
  ASSERT_EQ(open_ids(kRival), 5);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
  EXPECT_EQ(open_ids(kRival), 16);
}

TEST_F(Growth, AGateThatIsBadOnEveryDiskHidesNoHolder) {
  cluster.freeze(kRival, Part::kDaemon, 4s);
  move_holder_behind_a_gate();
  for (const HostNumber host : {kHolder, kWitness}) cluster.freeze(host, Part::kDaemon, 5s);
  for (const DiskNumber disk : {kA, kB, kC}) cluster.corrupt(disk, gate().first);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
}

TEST_F(Growth, AGateThatIsBadOnOneDiskOpensNothing) {
  cluster.corrupt(kA, cluster.layout().gate(0));
  for (int turn = 0; turn < 8; ++turn) EXPECT_FALSE(cluster.holder_of("vm", kRival));
  EXPECT_THAT(cluster.acquire(kRival, "vm"), granted());
  EXPECT_EQ(open_ids(kRival), 5);
}

TEST_F(Growth, AHostBehindAGateIsFoundDeadOnTime) {
  move_holder_behind_a_gate();
  cluster.kill_daemon(kHolder, 10ms);
  cluster.wait(10s);
  cluster.bury(kHolder);
  EXPECT_THAT(cluster.names(kRival), ElementsAre("vm"));
  EXPECT_THAT(cluster.acquire(kRival, "vm"), granted());
}

TEST_F(Growth, TheFirstClaimBehindAGateWaitsForEveryDiskAndLaterOnesDoNot) {
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.hide(host, {kC}, 3min);
  cluster.reboot(kHolder, {.host_id = kSpare});
  EXPECT_THAT(cluster.acquire(kHolder, "vm", 2min).reason, HasSubstr("needs every disk"));
  ASSERT_TRUE(cluster.joins(kHolder));
  for (const DiskNumber disk : {kA, kB, kC}) EXPECT_TRUE(is_open_on(disk));

  cluster.wait(1min);
  cluster.kill_disk(kC);
  cluster.reboot(kRival, {.host_id = kSpare + 1});
  EXPECT_TRUE(cluster.joins(kRival, 20s));
}

TEST_F(Growth, AGateThatADiskForgetsIsWrittenAgain) {
  const Storage old = cluster.contents(kB);
  move_holder_behind_a_gate();
  cluster.bury(kHolder);
  cluster.swap_disk(kB, old);
  cluster.wait(2min);
  EXPECT_EQ(cluster.state_of(kB, kRival), DiskState::kOk);
  EXPECT_TRUE(is_open_on(kB));
}

TEST_F(Growth, TheFirstHolderOfASpareIdWritesAllItsSectors) {
  const auto spaces = cluster.full_layout(kHolder).spaces_of(kSpare);
  for (const Range space : spaces)
    ASSERT_TRUE(is_blank(*cluster.contents(kA).read(space.first, space.count)));
  move_holder_behind_a_gate();
  for (const Range space : spaces) {
    for (SectorNo sector = space.first; sector < space.end(); ++sector)
      ASSERT_FALSE(is_blank(*cluster.contents(kA).read(sector, 1)));
  }
}

TEST_F(Growth, AWillThatADiskDidNotFillIsListedWhileAnotherIsDown) {
  cluster.reboot(kWitness, {.host_id = kSpare + 1});
  ASSERT_TRUE(cluster.joins(kWitness));
  cluster.hide(kHolder, {kB});
  move_holder_behind_a_gate();
  cluster.wait(3min);
  ASSERT_TRUE(is_blank(*cluster.contents(kB).read(first_slot(), 1)));
  cluster.bury(kHolder);
  cluster.kill_disk(kA);
  EXPECT_THAT(cluster.names(kRival), ElementsAre("vm"));
}

TEST_F(Growth, AWillIsFilledOverWhatItsLunHeldBefore) {
  for (const DiskNumber disk : {kA, kB, kC}) cluster.corrupt(disk, first_slot());
  move_holder_behind_a_gate();
  cluster.bury(kHolder);
  cluster.kill_disk(kA);
  EXPECT_THAT(cluster.names(kRival), ElementsAre("vm"));
}

TEST_F(Growth, AWillThatLiesOnOldDataIsListedUntilItsNextGrant) {
  cluster.reboot(kHolder, {.host_id = kSpare});
  ASSERT_TRUE(cluster.joins(kHolder));
  for (const DiskNumber disk : {kA, kB, kC}) cluster.corrupt(disk, first_slot());
  cluster.run_guest(kHolder, "vm", "x");
  cluster.bury(kHolder);
  EXPECT_THAT(cluster.names(kRival), ElementsAre("vm"));
  ASSERT_THAT(cluster.acquire(kRival, "vm"), granted());
  EXPECT_THAT(cluster.names(kWitness), testing::IsEmpty());
}

TEST_F(Growth, MaintenanceGivesWayToAHostBehindAGate) {
  move_holder_behind_a_gate();
  for (const HostNumber host : {kRival, kWitness}) cluster.bury(host);
  Maintainer run(cluster.world, kRival, {});
  ASSERT_FALSE(run.await());
  EXPECT_THAT(run.result()->error().reason, HasSubstr("(ID 12) is running"));
}

TEST_F(Growth, MaintenanceKeepsTheWillsBehindAGate) {
  move_holder_behind_a_gate();
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
  ASSERT_TRUE(Maintainer(cluster.world, kRival, {.keep_lost = true}).await());
  cluster.world.start(kRival);
  ASSERT_TRUE(cluster.joins(kRival));
  EXPECT_THAT(cluster.names(kRival), ElementsAre("vm"));
  cluster.world.start(kWitness, {.host_id = kSpare});
  ASSERT_TRUE(cluster.joins(kWitness));
  EXPECT_EQ(cluster.body(kWitness, "vm"), "x");
}

// T644.
TEST_F(Growth, LargerWillsTakeNoOpenIdAway) {
  cluster.reboot(kHolder, {.host_id = 100});
  ASSERT_TRUE(cluster.joins(kHolder));
  const uint32_t larger = 2 * cluster.full_layout(kHolder).will_sectors;
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
  Maintainer run(cluster.world, kRival, {.most_ids = 100, .will_sectors = larger});
  ASSERT_FALSE(run.await());
  EXPECT_THAT(run.result()->error().reason, HasSubstr("100 host IDs are open"));
}

// T450. The kernel keeps the write, so a claimant that gave up could not disarm.
TEST(SpareIds, ALunThatStallsWhileOneIsFilledResetsNobody) {
  Stage cluster({.hostility = {.keeps_writes = true},
                 .grouping = {.group_size = 4, .gate_span = 8},
                 .ids = 100});
  const Range area{cluster.layout().area(kSpare), Layout::kAreaSectors};
  cluster.reboot(kHolder, {.host_id = kSpare});
  cluster.hold_sectors(kHolder, {kC}, {area, Traffic::kWrites}, 3min);
  ASSERT_TRUE(cluster.joins(kHolder, 5s));
  EXPECT_THAT(cluster.acquire(kHolder, "vm", 1min), granted());
  cluster.wait(5min);
  EXPECT_EQ(cluster.resets(), 0);
}

// The simulator fails a host that writes a sector while its last write there may yet land.
TEST_F(Growth, ANewDaemonWritesNothingUnderLateFiller) {
  const Range area{cluster.layout().area(kSpare), Layout::kAreaSectors};
  cluster.reboot(kHolder, {.host_id = kSpare});
  cluster.wait_for_claim(kHolder);  // It arms first to open the gate.
  cluster.wait_for_claim(kHolder);
  cluster.hold_sectors(kHolder, {kC}, {area, Traffic::kWrites}, 3s);
  ASSERT_TRUE(cluster.joins(kHolder, 5s));
  cluster.kill_daemon(kHolder, 10ms);
  cluster.wait(100ms);
  cluster.run_guest(kHolder, "vm", "x");
  cluster.wait(1min);
  cluster.bury(kHolder);
  cluster.kill_disk(kA);
  EXPECT_EQ(cluster.body(kRival, "vm"), "x");
  EXPECT_THAT(cluster.failures(), testing::IsEmpty());
}

// T332.
TEST(Gates, HideNoLeaderFromAWatcher) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Stage cluster({.seed = seed, .hosts = 30, .grouping = {8, 32, 0}, .ids = 100});
    cluster.wait(20s);
    cluster.clients(kWitness).watch("manager");
    cluster.wait(1s);
    const auto& told = cluster.clients(kWitness).watches().at("manager").log.last();
    cluster.reboot(kHolder, {.host_id = 90});
    ASSERT_THAT(cluster.await(cluster.campaign(kHolder, "manager")), granted());
    EXPECT_TRUE(cluster.world.run_until([&] { return told->holder.has_value(); }, 1s)) << seed;
  }
}

// The disks are for three of the twelve hosts.
class FullCluster : public testing::Test {
 protected:
  FullCluster() {
    for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
    EXPECT_TRUE(Maintainer(cluster.world, 0, {.most_ids = 40, .hosts = 3}).await());
    for (HostNumber host = 0; host < 5; ++host) {
      cluster.world.start(host);
      cluster.wait_for_claim(host);
      EXPECT_TRUE(cluster.joins(host, 1s));
    }
  }

  LostStage cluster{{.hosts = 12, .grouping = {.group_size = 4, .gate_span = 8}, .ids = 40}};
};

TEST_F(FullCluster, OpensGatesForMoreHosts) {
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.world.start(5);
  ASSERT_TRUE(cluster.joins(5, 15s));
  EXPECT_EQ(cluster.full_layout(5).open_ids(), 8);
  ASSERT_TRUE(cluster.start_all(1min));
  EXPECT_THAT(cluster.acquire(11, "vm", 1min), Not(granted()));
  EXPECT_EQ(cluster.full_layout(11).open_ids(), 16);
  EXPECT_EQ(cluster.resets(), 0);
}

TEST_F(FullCluster, OpensNoneAfterAPowerLoss) {
  for (HostNumber host = 0; host < 5; ++host) cluster.kill_host(host);
  for (HostNumber host = 0; host < 3; ++host) cluster.world.start(host);
  for (HostNumber host = 0; host < 3; ++host) {
    ASSERT_TRUE(cluster.joins(host, kDefaultTimers.longest_fence() + 19s));
    EXPECT_EQ(cluster.full_layout(host).open_ids(), 5);
  }
}

}  // namespace
}  // namespace tenure::sim
