// Hosts that have different disks in one place.

#include "sim/stories/old_array.h"

namespace tenure::sim {
namespace {

// The holder has one new disk in C's place, and is cut off as it repairs that. The others have
// another. If both had one copy number, each would make a majority that the other cannot see.
TEST(Repair, TwoNewDisksForOnePlaceAreNeverBothUsed) {
  Stage cluster;
  cluster.wait(2min);
  cluster.world.array(kC).divert(kHolder, cluster.world.blank_disk());
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(5s);
  cluster.clients(kHolder).repair_disk(kC, [](const Result<>&) {});
  cluster.wait(1s);
  cluster.fail_sectors({kHolder}, {kA, kB}, {cluster.layout().marks()}, 30s);
  cluster.wait(20s);
  cluster.kill_host(kHolder);
  cluster.wait(1min);
  // The holder died while C was away, so it may be in doubt. It had no image.
  ASSERT_TRUE(cluster.repair(kRival, kC, true));
  ASSERT_TRUE(cluster.start_all());
  cluster.wait(2min);

  // The rival may need the holder to check in, so they share B until the grant.
  cluster.hide(kRival, {kA}, 1min);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 20s), granted());
  cluster.hide(kHolder, {kB}, 10s);
  EXPECT_THAT(cluster.acquire(kHolder, "vm"), testing::Not(granted()));
  EXPECT_EQ(cluster.state_of(kC, kHolder), DiskState::kEmpty);
}

// T451. The simulator fails a host that writes a sector while its last write there may yet land.
TEST(Repair, AHostDrainsItsFailedRepairBeforeItUsesAnothers) {
  Stage cluster({.hostility = {.keeps_writes = true}});
  cluster.wait(2min);
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(5s);
  cluster.hold_sectors(kHolder, {kC}, {{cluster.layout().record(1)}, Traffic::kWrites}, 2min);
  ASSERT_FALSE(cluster.repair(kHolder, kC));
  ASSERT_TRUE(cluster.repair(kRival, kC));
  cluster.wait(5min);
  EXPECT_EQ(cluster.state_of(kC, kHolder), DiskState::kOk);
  EXPECT_THAT(cluster.failures(), testing::IsEmpty());
}

// Nobody waits for a host with no ID to hear of a new disk. This one sleeps through the repair, and
// then reads the old disk and the one that the holder cannot write to.
TEST(Repair, AHostThatWaitsForAnIdProvesNoDeathWithTheOldDisk) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Stage cluster({.seed = seed});
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
    cluster.world.array(kC).divert(kWitness, cluster.contents(kC));
    cluster.swap_disk(kC, cluster.world.blank_disk());
    cluster.reboot(kWitness, {.host_id = cluster.id_of(kHolder)});
    cluster.wait(2min);
    cluster.wait_for_renewal(kHolder);
    cluster.hide(kHolder, {kA});
    cluster.hide(kWitness, {kB});
    cluster.wait(15s);
    // It arms its watchdog for each post on the board, and a freeze then is rightly a reset.
    const Fence& fence = cluster.world.boot(kWitness)->fence();
    ASSERT_TRUE(cluster.world.run_until([&] { return fence.fires_at() == kForever; }, 2s));
    cluster.freeze(kWitness, Part::kWholeHost, 1min);
    ASSERT_TRUE(cluster.repair(kRival, kC));
    EXPECT_EQ(cluster.acquire(kRival, image_on(kB), 2min).outcome, Outcome::kTimeout) << seed;
    EXPECT_EQ(cluster.resets(), 0);
  }
}

// The lease is on A and the new disk, and A forgets. The old disk is no witness to that.
TEST(Repair, TheOldDiskCompletesNoAudit) {
  Stage cluster;
  cluster.kill_host(kWitness);
  cluster.world.array(kC).divert(kWitness, cluster.contents(kC));
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(5s);
  ASSERT_TRUE(cluster.repair(kRival, kC));
  cluster.kill_host(kRival);
  cluster.wait(3min);
  cluster.end_doubt(kC);
  const Storage old_a = cluster.contents(kA);
  cluster.hide(kHolder, {kB}, 10s);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.hide(kHolder, {kA}, 10s);
  cluster.swap_disk(kA, old_a);
  cluster.wait(1s);
  cluster.world.start(kWitness);
  EXPECT_EQ(cluster.acquire(kWitness, "vm", 2min).outcome, Outcome::kTimeout);
}

// A new daemon learns of the replacement from the very reading that has the old disk's answer.
TEST(Repair, TheOldDiskEarnsTheOthersNoTrust) {
  Stage cluster;
  cluster.kill_host(kWitness);
  cluster.world.array(kC).divert(kWitness, cluster.contents(kC));
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(5s);
  ASSERT_TRUE(cluster.repair(kRival, kC));
  cluster.wait(3min);
  cluster.end_doubt(kC);
  for (const HostNumber host : {kHolder, kRival}) cluster.kill_host(host);
  cluster.world.start(kWitness);
  cluster.wait(20s);
  EXPECT_EQ(cluster.state_of(kA, kWitness), DiskState::kUnverified);
}

// The lease is on B and C, and B forgets. C is sound, but the rival's path leads to a blank disk.
TEST(WrongPath, ABlankDiskCompletesNoAudit) {
  Stage cluster;
  cluster.kill_host(kRival);
  cluster.world.array(kC).divert(kRival, cluster.world.blank_disk());
  cluster.wait(2min);
  const Storage old_b = cluster.contents(kB);
  cluster.hide(kHolder, {kA}, 10s);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.hide(kHolder, {kB}, 10s);
  cluster.hide(kWitness, {kA, kB}, 5s);
  cluster.swap_disk(kB, old_b);
  cluster.wait(1s);
  cluster.world.start(kRival);
  EXPECT_EQ(cluster.acquire(kRival, "vm", 2min).outcome, Outcome::kTimeout);
}

// No peer runs, so only an audit could let them vote before a fence time has passed.
TEST(WrongPath, ABlankDiskEarnsTheOthersNoTrust) {
  Stage cluster;
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.world.array(kC).divert(kRival, cluster.world.blank_disk());
  cluster.world.start(kRival);
  cluster.wait(20s);
  EXPECT_EQ(cluster.state_of(kA, kRival), DiskState::kUnverified);
}

// A host with no ID and the old address sleeps through the repair, in the midst of a post. Its late
// write takes the marks off A, which the others can no longer reach.
void sleep_through_a_repair(Stage& cluster, HostId wanted) {
  cluster.kill_host(kWitness);
  cluster.world.array(kC).divert(kWitness, cluster.contents(kC));
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.hide(kWitness, {kB});
  cluster.world.start(kWitness, {.host_id = wanted});
  cluster.wait(30s);
  cluster.freeze_at(kWitness, {Moment::kWriteSent, 1}, 2min);
  ASSERT_TRUE(cluster.repair(kRival, kC));
  cluster.wait(100s);
  ASSERT_EQ(cluster.state_of(kC, kRival), DiskState::kOk);
  cluster.cut({kHolder, kRival}, {kA}, Cut::kLoseRequests, 10min);
}

TEST(HiddenReplacement, ProvesNoDeath) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Stage cluster({.seed = seed});
    sleep_through_a_repair(cluster, cluster.id_of(kHolder).value());
    EXPECT_FALSE(cluster.joins(kWitness)) << seed;
  }
}

TEST(HiddenReplacement, GivesNoHostAnId) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Stage cluster({.seed = seed});
    sleep_through_a_repair(cluster, cluster.unused_id());
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    EXPECT_THAT(cluster.acquire(kWitness, "vm", 3min), testing::Not(granted())) << seed;
    EXPECT_EQ(cluster.id_of(kWitness), std::nullopt) << seed;
  }
}

// The power fails as a repair begins. The repairer's record has landed, but not its marks.
TEST(HiddenReplacement, KeepsNoHostOutIfOnlyADeadHostsRecordTellsOfIt) {
  Stage cluster;
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(5s);
  const SectorNo marks = cluster.layout().marks();
  const Buffer before = cluster.contents(kA).read(marks, 1);
  ASSERT_TRUE(cluster.repair(kRival, kC));
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.wait(5s);
  for (const DiskNumber disk : {kA, kB}) cluster.contents(disk).write(marks, *before);
  cluster.swap_disk(kC, cluster.world.blank_disk());
  EXPECT_TRUE(cluster.start_all(3min));
}

TEST(Repair, IsRefusedWhileAHolderMayWriteToTheOldArray) {
  OldArray cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.present_new_disk();
  EXPECT_THAT(cluster.refusal(),
              testing::AllOf(HasSubstr("may be on the old array"), HasSubstr(image_on(kC))));
  EXPECT_TRUE(cluster.contents(kC).blank());

  ASSERT_TRUE(cluster.release(kHolder, image_on(kC)));
  EXPECT_TRUE(cluster.repair(kRival, kC));
}

// The holder's host misses a disk, but not that one.
TEST(Repair, IsRefusedWhileTheOnlyHostOnTheOldArrayLacksAnother) {
  for (const bool reloads : {false, true}) {
    SCOPED_TRACE(reloads);
    OldArray cluster;
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
    cluster.present_new_disk(reloads);
    cluster.hide(kWitness, {kC});
    cluster.hide(kHolder, {kA});
    cluster.wait(1min);
    EXPECT_THAT(cluster.refusal(), HasSubstr("may still have the old disk"));
  }
}

TEST(Repair, IsRefusedIfOnlyThisHostsPathLeadsToTheNewDisk) {
  OldArray cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.present_new_disk(false);
  EXPECT_THAT(cluster.refusal(), HasSubstr("may still have the old disk"));
}

TEST(Repair, IsRefusedWhileTheOldArrayHasNotDrainedADeadHolder) {
  Timers timers = *Timers::profile("default");
  timers.drain = 1min;
  OldArray cluster({.timers = timers});
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.present_new_disk(false);
  cluster.kill_host(kHolder);
  cluster.wait(1min);
  EXPECT_THAT(cluster.refusal(), HasSubstr("may still have the old disk"));
}

TEST(Repair, GoesOnUnderLeasesThatAreElsewhereOrOnTheOperatorsWord) {
  for (const bool vacated : {false, true}) {
    OldArray cluster;
    ASSERT_THAT(cluster.acquire(kHolder, image_on(vacated ? kC : kB)), granted());
    cluster.present_new_disk();
    EXPECT_TRUE(cluster.repair(kRival, kC, vacated));
  }
}

TEST(Repair, IsRefusedBeforeTheOtherHostsHaveSaidWhatTheyReach) {
  for (const Duration pause : {2s, 5s, 8s, 11s, 14s, 17s}) {
    OldArray cluster;
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
    cluster.divert_others();
    cluster.wait(pause);
    EXPECT_THAT(cluster.refusal(), HasSubstr("may still have the old disk")) << pause.count();
  }
}

TEST(Repair, IsRefusedWhileTheOldArrayHangsForTheOtherHosts) {
  OldArray cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.hide(kHolder, {kC});
  cluster.hide(kWitness, {kC});
  cluster.present_new_disk(false);
  EXPECT_THAT(cluster.refusal(), HasSubstr("add --vacated"));
}

TEST(Repair, IsRefusedIfTheHostThatUsedTheOldArrayHasDied) {
  for (const Duration pause : {5s, 30s, 120s}) {
    OldArray cluster;
    cluster.kill_host(kWitness);
    cluster.wait(2min);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
    cluster.kill_host(kHolder);
    cluster.divert_others();
    cluster.wait(pause);
    const Instant began = cluster.now();
    EXPECT_THAT(cluster.refusal(), HasSubstr("add --vacated")) << pause.count();
    EXPECT_LT(cluster.now() - began, 30s);
  }
}

TEST(Repair, IsRefusedOnACopyOfADiskThatWasDeclaredGone) {
  OldArray cluster;
  cluster.kill_disk(kC);
  ASSERT_TRUE(cluster.declare_gone(kWitness, kC));
  cluster.start_disk(kC);
  cluster.wait(10s);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.world.array(kC).divert(kRival, cluster.contents(kC));
  cluster.wait(1min);
  EXPECT_THAT(cluster.refusal(), HasSubstr("add --vacated"));
}

TEST(Repair, IsRefusedIfAnArrayThatWasDeclaredGoneMayBeBack) {
  for (const bool reloads : {false, true}) {
    OldArray cluster;
    cluster.kill_disk(kC);
    ASSERT_TRUE(cluster.declare_gone(kWitness, kC));
    cluster.start_disk(kC);
    cluster.wait(10s);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
    cluster.present_new_disk(reloads);
    EXPECT_THAT(cluster.refusal(), HasSubstr("add --vacated")) << reloads;
    EXPECT_TRUE(cluster.repair(kRival, kC, true));
  }
}

// How long the repair of an array that has come back blank takes, if it is begun after `pause`.
Duration time_repair(DiskNumber image, bool vacated, bool with_a_death, Duration pause = 5s) {
  OldArray cluster;
  EXPECT_THAT(cluster.acquire(kHolder, image_on(image)), granted());
  if (with_a_death) cluster.kill_host(kWitness);
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(pause);
  const Instant began = cluster.now();
  EXPECT_TRUE(cluster.repair(kRival, kC, vacated));
  return cluster.now() - began;
}

TEST(Repair, WaitsForNoRenewalAndNoVerdictIfNoImageIsAtStake) {
  for (const bool with_a_death : {false, true}) {
    EXPECT_LT(time_repair(kB, false, with_a_death), 5s);
    EXPECT_LT(time_repair(kC, true, with_a_death), 5s);
  }
}

TEST(Repair, WaitsForNoHostThatDiedAndWasDrained) {
  for (const bool reuses_its_id : {false, true}) {
    OldArray cluster;
    const HostId id = *cluster.id_of(kWitness);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
    ASSERT_THAT(cluster.acquire(kWitness, "unmapped"), granted());
    cluster.kill_host(kWitness);
    cluster.wait(1min);
    if (reuses_its_id) cluster.world.start(kWitness, {.host_id = id});
    cluster.wait(30s);
    cluster.swap_disk(kC, cluster.world.blank_disk());
    cluster.wait(25s);
    const Instant began = cluster.now();
    EXPECT_EQ(cluster.refusal(), "") << reuses_its_id;
    EXPECT_LT(cluster.now() - began, 5s);
  }
}

TEST(Repair, WaitsForEachHostOnlyUntilItHasSpoken) {
  const Timers timers = *Timers::profile("default");
  EXPECT_LT(time_repair(kC, false, false), 5s);
  EXPECT_LT(time_repair(kC, false, false, 2 * timers.renew + 5s), 5s);
}

// Every host has been given the new address, so none sees that the old array still runs.
TEST(Repair, IsRefusedWhileAnImageIsOnAnOldArrayThatNoHostLists) {
  for (const bool reloads : {false, true}) {
    OldArray cluster;
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
    cluster.swap_disk(kC, cluster.world.blank_disk());
    if (!reloads) cluster.world.array(kC).relink();
    cluster.wait(5s);
    for (const HostNumber host : cluster.world.all_hosts()) {
      if (reloads) cluster.kill_daemon(host, 100ms);
    }
    cluster.wait(1min);

    EXPECT_THAT(cluster.refusal(), HasSubstr("add --vacated")) << reloads;
    EXPECT_TRUE(cluster.repair(kRival, kC, true));
  }
}

TEST(Repair, IsRefusedWhileHostsReachAnOldLunThatIsForeignToThem) {
  OldArray cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.swap_disk(kC, cluster.world.blank_disk());
  for (const SectorNo sector : {SectorNo{0}, SectorNo{1}}) cluster.corrupt(kC, sector);
  cluster.wait(1min);
  ASSERT_EQ(cluster.state_of(kC, kHolder), DiskState::kForeign);
  cluster.present_new_disk();
  EXPECT_THAT(cluster.refusal(), HasSubstr("add --vacated"));
}

// No host can tell that it is off, and not just out of its own reach.
TEST(Repair, AtANewAddressNeedsTheOperatorsWordThatTheOldArrayIsOff) {
  OldArray cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.present_new_disk();
  cluster.hide(kHolder, {kC});
  cluster.kill_host(kWitness);
  EXPECT_THAT(cluster.refusal(), HasSubstr("add --vacated"));
  EXPECT_TRUE(cluster.repair(kRival, kC, true));
}

TEST(Repair, WaitsUntilAHostThatHasJustReconnectedTrustsTheOtherDisks) {
  Stage cluster;
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.kill_daemon(kRival, 100ms);
  cluster.wait(1s);
  EXPECT_TRUE(cluster.repair(kRival, kC));
}

TEST(Repair, AHostThatGetsTheNewAddressLateDoesNotMarkTheNewDiskStale) {
  for (const bool reloads : {false, true}) {
    Stage cluster;
    cluster.divert({kWitness}, kC, cluster.contents(kC), 2min);
    cluster.swap_disk(kC, cluster.world.blank_disk());
    cluster.wait(5s);
    ASSERT_TRUE(cluster.repair(kRival, kC));
    cluster.wait(100s);
    ASSERT_EQ(cluster.state_of(kC, kRival), DiskState::kOk);
    if (reloads) cluster.kill_daemon(kWitness, 100ms);
    cluster.wait(30s);
    EXPECT_EQ(cluster.state_of(kC, kWitness), DiskState::kOk);
  }
}

// The same, but the host wakes with its watchdog armed, and goes straight on with its claim.
TEST(HiddenReplacement, VoidsAClaim) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Stage cluster({.seed = seed});
    cluster.wait(2min);
    cluster.world.array(kC).divert(kWitness, cluster.contents(kC));
    cluster.swap_disk(kC, cluster.world.blank_disk());
    cluster.wait(1s);
    cluster.kill_host(kWitness);
    cluster.wait(1min);
    cluster.world.start(kWitness);
    cluster.freeze_at(kWitness, {Moment::kArm, 1}, 8s);
    cluster.hide(kWitness, {kB});
    const SectorNo marks = cluster.layout().marks();
    const Buffer late = cluster.contents(kA).read(marks, 1);
    ASSERT_TRUE(cluster.repair(kRival, kC));
    cluster.cut({kHolder, kRival}, {kA}, Cut::kLoseRequests, 10min);
    cluster.wait(1s);
    cluster.contents(kA).write(marks, *late);
    EXPECT_FALSE(cluster.joins(kWitness)) << seed;
  }
}

// The old disk has been dropped by then, so to give up would leave the cluster a disk short.
TEST(Repair, OutlastsAStallOfTheOtherDisksAsItPostsItsMarks) {
  Stage cluster;
  cluster.wait(2min);
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(5s);
  cluster.world.context().timeline.after(1s, [&] { cluster.stall({kA, kB}, 18s); });
  const Result<> repaired = cluster.repair(kRival, kC, true);
  EXPECT_TRUE(repaired) << repaired.error();
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(Repair, FillsADistantDiskSeveralWritesAtATime) {
  Stage cluster({.hosts = 100});
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(2min);
  cluster.slow({kC}, {.latency = 200ms}, 10min);
  const Instant began = cluster.now();
  ASSERT_TRUE(cluster.repair(kRival, kC));
  EXPECT_LT(cluster.now() - began, 12s);
}

TEST(Repair, IsRefusedWhileTheOnlyHostOnTheOldArrayRenewsThereInASpareSlot) {
  OldArray cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
  cluster.present_new_disk();
  cluster.hide(kWitness, {kC});
  const Range slot{cluster.layout().pulse(*cluster.id_of(kHolder), 0)};
  cluster.fail_sectors({kHolder}, {kC}, slot, kForGood);
  cluster.wait(1min);
  EXPECT_THAT(cluster.refusal(), HasSubstr("may still have the old disk"));
}

}  // namespace
}  // namespace tenure::sim
