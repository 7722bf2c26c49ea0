// Hosts that boot together join without each auditing every ID.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::Not;

constexpr Grouping kSmallGroups{.group_size = 8, .gate_span = 8, .cache_above = 0};

void kill_all(Stage& cluster) {
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
}

// Another host's knock lands just after this one's, for as long as that.
void start_in_a_crowd(Stage& cluster, HostNumber host, HostId id, Duration length) {
  cluster.world.start(host, {.host_id = id});
  for (const Instant end = cluster.now() + length; cluster.now() < end && !cluster.world.halted();
       cluster.wait(20us))
    cluster.contents(kA).write(Layout::scratch().first, Bytes(kSectorBytes, 1));
}

TEST(BootingCrowd, JoinsWithNoAuditAndSoonVotes) {
  Stage cluster({.hosts = 120, .grouping = kSmallGroups});
  for (HostNumber host = 60; host < 120; ++host) cluster.kill_host(host);
  cluster.wait(1min);
  // As tenured does. That sector is filler, which has no checksum.
  for (HostNumber host = 60; host < 120; ++host)
    cluster.world.start(host, {.follows_cordons = true});
  cluster.wait(100ms);  // An audit would be over by now.
  const auto has_no_audit = [&](HostNumber host) {
    const Vitals vitals = cluster.world.boot(host)->daemon().node().vitals();
    return vitals.disks.at(kA).status.state == DiskState::kUnverified;
  };
  EXPECT_GT(std::ranges::count_if(cluster.world.all_hosts(), has_no_audit), 15);
  ASSERT_TRUE(cluster.start_all(3s));
  cluster.wait(4s);
  for (HostNumber host = 60; host < 120; ++host) {
    const Instant asked = cluster.now();
    EXPECT_THAT(cluster.acquire(host, std::to_string(host)), granted());
    EXPECT_LT(cluster.now() - asked, 100ms);
  }
}

TEST(BootingCrowd, JoinsWithNoAuditThoughADiskIsLate) {
  for (const Duration late_from : {0ms, 20ms}) {
    World world({.hosts = 120, .grouping = kSmallGroups});
    Story cluster(world);
    for (const HostNumber host : world.all_hosts()) world.start(host);
    cluster.wait(late_from);
    cluster.stall({kC}, 6s);
    cluster.wait(6s);
    cluster.wait(100ms);  // An audit would be over by now. A voucher may come before the join.
    std::set<HostNumber> joined_with_no_audit;
    for (const Instant end = cluster.now() + 4900ms; cluster.now() < end; cluster.wait(100ms)) {
      for (const HostNumber host : world.all_hosts()) {
        const Vitals vitals = world.boot(host)->daemon().node().vitals();
        if (vitals.disks.at(kA).status.state == DiskState::kUnverified)
          joined_with_no_audit.insert(host);
      }
    }
    EXPECT_EQ(world.members().size(), 120);
    EXPECT_GT(joined_with_no_audit.size(), 30) << late_from.count();
    EXPECT_THAT(cluster.failures(), testing::IsEmpty());
  }
}

// T500.
TEST(BootingCrowd, WaitsOutOnlyOneProbationIfADiskStaysDown) {
  Stage cluster({.hosts = 12, .grouping = kSmallGroups});
  cluster.wait(20s);
  cluster.crash_disk(kC, 1ms, kForGood);
  cluster.wait(2min);
  kill_all(cluster);
  cluster.wait(1min);
  // Those with no spare ID need verdicts, and no joiner can tell that the disks lost no last pulse.
  EXPECT_TRUE(cluster.start_all(kDefaultTimers.longest_fence() + kDefaultTimers.fence + 7s));
}

TEST(BootingHost, JoinsALargeClusterSoonWhileAnArrayIsDown) {
  Stage cluster({.hosts = 120, .grouping = kSmallGroups});
  cluster.wait(20s);
  cluster.kill_disk(kC);
  for (HostNumber host = 0; host < 6; ++host) {
    cluster.kill_host(host);
    EXPECT_TRUE(cluster.start_all(7s)) << host;
  }
}

TEST(BootingCrowd, JoinsAndTakesItsLeasesBackAfterAPowerLoss) {
  Stage cluster({.hosts = 40, .hostility = kHostile, .grouping = kSmallGroups});
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait(10s);
  kill_all(cluster);
  const Instant lost = cluster.now();
  const Duration promised = kDefaultTimers.longest_fence() + 19s;
  ASSERT_TRUE(cluster.start_all(promised));
  EXPECT_THAT(cluster.acquire(kRival, "vm", 10s), granted());
  EXPECT_LT(cluster.now() - lost, promised);
  EXPECT_EQ(cluster.resets(), 0);
}

// The holder's claim of its ID is on A and B. B forgets it, and its sectors on A go bad.
TEST(BootingCrowd, ClaimsNoIdThatOnlyAnUnreadDiskShowsTaken) {
  constexpr HostId kId = 5;
  Stage cluster({.grouping = kSmallGroups});
  kill_all(cluster);
  cluster.world.start(kWitness, {.host_id = 1});
  cluster.wait(2min);
  cluster.fail_sectors({kHolder}, {kC}, cluster.layout().front(), kForGood);
  cluster.world.start(kHolder, {.host_id = kId});
  cluster.wait_for_claim(kHolder);
  // The witness misses the holder, and then ends the rival's probation.
  cluster.freeze(kWitness, Part::kDaemon, 2s);
  const Storage old = cluster.contents(kB);
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.freeze(kHolder, Part::kDaemon, 15s);
  cluster.swap_disk(kB, old);
  cluster.wait(1s);
  const Layout layout = cluster.layout();
  for (const SectorNo sector : {layout.door(kId, 0), layout.door(kId, 1), layout.record(kId),
                                layout.pulse(kId, 0), layout.pulse(kId, 1)})
    cluster.corrupt(kA, sector);
  start_in_a_crowd(cluster, kRival, kId, 6s);
  EXPECT_FALSE(cluster.joins(kRival, 2min));
}

// T333. A and B lose the dead holder's record in turn, and C holds its write to the image.
TEST(BootingCrowd, InheritsTheDrainOfARecordThatOnlyTheBoardTellsOf) {
  constexpr HostId kId = 12;
  Stage cluster({.hosts = 12, .hostility = kHostile, .grouping = kSmallGroups});
  kill_all(cluster);
  cluster.world.start(kHolder, {.host_id = kId});
  for (const HostNumber host : {kRival, kWitness}) cluster.world.start(host, {.host_id = host});
  cluster.wait(3min);
  const std::array copies{cluster.contents(kA), cluster.contents(kB)};
  cluster.stall({kC}, 20min, Traffic::kWrites);
  const Instant stall_ends = cluster.now() + 20min;
  cluster.hide(kHolder, {kC}, 1s);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.wait(1100ms);
  cluster.kill_host(kHolder);
  for (const DiskNumber disk : {kA, kB}) {
    cluster.swap_disk(disk, copies[disk]);
    cluster.wait(5min);
    ASSERT_EQ(cluster.state_of(disk, kWitness), DiskState::kOk);
    cluster.end_doubt(disk);
  }
  start_in_a_crowd(cluster, kHolder, kId, 300ms);
  ASSERT_TRUE(cluster.joins(kHolder, 2min));
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 1h), granted());
  EXPECT_GT(cluster.now(), stall_ends);
}

// Q1, for a host whose own group shows nobody.
TEST(BootingCrowd, WaitsForAHostThatRestoredDisksShowInAnotherGroup) {
  Stage cluster({.hosts = 12, .grouping = kSmallGroups});
  kill_all(cluster);
  cluster.world.start(kHolder, {.host_id = 1});
  cluster.wait(2min);
  const std::vector copies{cluster.contents(kA), cluster.contents(kB), cluster.contents(kC)};
  cluster.wait(1min);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  for (const DiskNumber disk : {kA, kB, kC}) cluster.swap_disk(disk, copies[disk]);
  cluster.hide(kHolder, {kA, kB, kC}, 25s);
  cluster.wait(1s);
  start_in_a_crowd(cluster, kRival, 12, 300ms);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 3min), Not(granted()));
}

}  // namespace
}  // namespace tenure::sim
