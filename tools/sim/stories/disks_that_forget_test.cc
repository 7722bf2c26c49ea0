// A disk comes back old, empty or wrong, or has a bad sector.

#include "protocol/layout/header.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// "vm" is granted on A and B only, and the rival has never seen A.
struct GrantOnAAndB : testing::Test {
  GrantOnAAndB() {
    cluster.wait(2min);
    cluster.hide(kHolder, {kC});
    cluster.hide(kRival, {kA});
    b_before_the_grant = cluster.contents(kB);
    generation = cluster.acquire(kHolder, "vm").generation;
  }

  // B forgets, and for a while only the rival can reach it.
  void swap_b(Storage contents) {
    cluster.cut({kHolder, kWitness}, {kB}, Cut::kLoseRequests, 15s);
    cluster.swap_disk(kB, std::move(contents));
    cluster.wait(1s);
  }

  void zero_on_b(SectorNo sector) {
    cluster.wait(2ms);  // For the holder's last write to land.
    cluster.contents(kB).write(sector, Bytes(kSectorBytes));
  }

  Stage cluster;
  const Storage old_b = cluster.contents(kB);
  Storage b_before_the_grant = old_b;  // It has lost no write of the rival's.
  Generation generation = 0;
};

TEST_F(GrantOnAAndB, SurvivesBComingBackOld) {
  swap_b(b_before_the_grant);
  EXPECT_EQ(cluster.acquire(kRival, "vm", 3min).outcome, Outcome::kTimeout);
  EXPECT_EQ(cluster.state_of(kB, kRival), DiskState::kOk);
  EXPECT_EQ(cluster.resets(), 0);
}

TEST_F(GrantOnAAndB, IsHiddenFromNoHostThatFirstConnectsAfterBCameBackOld) {
  swap_b(old_b);
  cluster.reboot(kRival);
  EXPECT_EQ(cluster.acquire(kRival, "vm", 3min).outcome, Outcome::kTimeout);
}

TEST_F(GrantOnAAndB, SurvivesBComingBackEmptyWhichTakesAnOperator) {
  cluster.swap_disk(kB, cluster.world.blank_disk());
  EXPECT_EQ(cluster.acquire(kRival, "vm", 5s).outcome, Outcome::kUnavailable);
  EXPECT_EQ(cluster.state_of(kB, kWitness), DiskState::kEmpty);
  EXPECT_TRUE(cluster.contents(kB).blank());

  cluster.hide(kHolder, {kB}, 10s);
  ASSERT_TRUE(cluster.repair(kWitness, kB));
  EXPECT_EQ(cluster.acquire(kRival, "vm", 3min).outcome, Outcome::kTimeout);
  EXPECT_EQ(cluster.state_of(kB, kRival), DiskState::kOk);
}

TEST_F(GrantOnAAndB, SurvivesARollbackThatBreaksNoConnection) {
  cluster.begin_doubt(kB);
  cluster.contents(kB) = old_b;
  cluster.wait_for_renewal(kHolder);
  cluster.wait(1s);

  EXPECT_EQ(cluster.state_of(kB, kRival), DiskState::kStale);
  EXPECT_EQ(cluster.acquire(kRival, "vm", 3min).outcome, Outcome::kTimeout);
}

// Only the rival reaches B and lives, and its own pulse covers up the loss. The holder's last pulse
// shows it all the same, and must not be forgotten at the holder's verdict.
void expect_a_drain_after_an_unseen_rollback(Grouping grouping, bool rival_has_looked) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    Stage cluster(
        {.seed = seed, .timers = kRareRenewals, .hostility = kHostile, .grouping = grouping});
    if (cluster.layout().has_cache()) cluster.wait(2min);  // For the audit of the pages.
    // As in release 0.4.1.
    cluster.world.context().defences_off.insert("the-copy-is-read-back");
    const Storage old_b = cluster.contents(kB);
    cluster.wait(35s);
    cluster.wait_for_renewal(kRival);
    const Instant after_read_back = cluster.now() + cluster.world.setup().timers.renew - 3ms;
    cluster.world.run_until(after_read_back - 700ms - Link::kLongestLag);
    cluster.hide(kWitness, {kB});
    cluster.hide(kRival, {kA});
    cluster.hide(kHolder, {kC});
    {
      const NoRipening no_ripening(cluster.world);
      ASSERT_THAT(cluster.acquire(kHolder, image_on(kB)), granted());
    }
    if (rival_has_looked) cluster.clients(kRival).status({}, [](const ClusterStatus&) {});
    cluster.cut({kHolder}, {kB}, Cut::kHoldRequests, 1s);
    cluster.wait(600ms);
    cluster.kill_host(kHolder);
    cluster.world.run_until(after_read_back);
    cluster.begin_doubt(kB);
    cluster.contents(kB) = old_b;
    cluster.wait(5s);
    ASSERT_EQ(cluster.state_of(kB, kRival), DiskState::kUnshared);

    EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 3min), granted());
  }
}

TEST(UnseenRollback, ThatOnlyADeadPeersPulseShowedStillHidesItsRecord) {
  expect_a_drain_after_an_unseen_rollback({}, false);
}

// S201
TEST(UnseenRollback, OfAPageDoesNotHideADeadHolderThatTheRivalHasSeen) {
  expect_a_drain_after_an_unseen_rollback(kTinyGroups, true);
}

TEST(UnseenRollback, IsNoticedThoughAPulseIsAboutToCoverItUp) {
  Stage cluster({.hosts = 1});
  const Storage old_b = cluster.contents(kB);
  cluster.wait(25s);
  cluster.wait_for_renewal(kHolder);
  cluster.wait(cluster.world.setup().timers.renew - 50ms);
  cluster.begin_doubt(kB);
  cluster.contents(kB) = old_b;
  cluster.wait(1s);
  EXPECT_EQ(cluster.state_of(kB, kHolder), DiskState::kStale);
}

TEST_F(GrantOnAAndB, IsBackOnBWithTheHoldersNextRenewal) {
  cluster.wait_for_renewal(kHolder);
  cluster.swap_disk(kB, old_b);
  cluster.wait_for_renewal(kHolder);

  const SectorNo area = cluster.layout().area(cluster.id_of(kHolder).value());
  EXPECT_EQ(*cluster.contents(kB).read(area, 1), *cluster.contents(kA).read(area, 1));
}

TEST_F(GrantOnAAndB, LeavesItsGenerationBehindWhenTheHolderDiesAndBForgets) {
  cluster.kill_host(kHolder);
  swap_b(old_b);
  cluster.wait(3min);
  cluster.kill_host(kWitness);
  cluster.kill_disk(kA);

  cluster.reboot(kRival);
  const Ask ask{.lease = "vm", .wait = 3min, .election = true};
  EXPECT_GT(cluster.await(cluster.ask(kRival, ask)).generation, generation);
}

TEST_F(GrantOnAAndB, SurvivesABadRecordOnB) {
  cluster.freeze(kHolder, Part::kDaemon, 5s);  // So that the record stays bad.
  zero_on_b(cluster.layout().record(cluster.id_of(kHolder).value()));
  EXPECT_EQ(cluster.acquire(kRival, "vm", 15s).outcome, Outcome::kTimeout);
}

TEST_F(GrantOnAAndB, IsNotShownAsFreeBecauseOfABadRecordOnB) {
  zero_on_b(cluster.layout().record(cluster.id_of(kHolder).value()));
  const ClusterStatus status = cluster.view(kRival, {"vm"});
  EXPECT_THAT(status.leases, testing::IsEmpty());
  EXPECT_THAT(status.problem, HasSubstr("record"));
  cluster.wait_for_renewal(kHolder);
  EXPECT_EQ(cluster.holder_of("vm", kRival).value().generation, generation);
}

TEST_F(GrantOnAAndB, SurvivesABadAreaOnB) {
  zero_on_b(cluster.layout().area(cluster.id_of(kHolder).value()));
  EXPECT_EQ(cluster.acquire(kRival, "vm", 15s).outcome, Outcome::kTimeout);
}

TEST(DisksThatForget, ADeadHostsEpochIsNeverUsedAgain) {
  Stage cluster;
  const HostId id = cluster.id_of(kHolder).value();
  const Storage old_b = cluster.contents(kB);
  cluster.kill_host(kHolder);
  cluster.wait(1min);
  cluster.reboot(kHolder, {.host_id = id});
  cluster.wait(1ms);
  cluster.upon(kHolder, {Moment::kArm, 1}, [&] { cluster.hide(kHolder, {kC}, 1min); });
  cluster.acquire(kHolder, "vm", 10s);
  const Epoch lost = cluster.holder_of("vm", kHolder).value().epoch;
  cluster.kill_host(kHolder);
  cluster.swap_disk(kB, old_b);
  cluster.wait(3min);

  cluster.kill_disk(kA);
  cluster.reboot(kHolder, {.host_id = id});
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kC), 3min), granted());
  EXPECT_GT(cluster.holder_of(image_on(kC), kHolder).value().epoch, lost);
}

TEST(DisksThatForget, AnotherClustersDiskOrATwinIsNeitherCountedNorWritten) {
  for (const bool twin : {false, true}) {
    Stage cluster;
    const Storage wrong = twin ? cluster.contents(kA) : cluster.world.foreign_disk(kB);
    cluster.swap_disk(kB, wrong);
    cluster.wait(2min);
    EXPECT_EQ(cluster.state_of(kB, 0), DiskState::kForeign);
    EXPECT_FALSE(cluster.repair(0, kB));

    cluster.kill_disk(kC);
    EXPECT_EQ(cluster.acquire(0, "vm", 5s).outcome, Outcome::kUnavailable);
    EXPECT_TRUE(cluster.contents(kB).same_contents(wrong));
  }
}

TEST(DisksThatForget, ADiskOfAnUnknownFormatVersionIsNamedAndLeftAlone) {
  Stage cluster;
  Storage newer = cluster.contents(kB);
  ExtentBuilder header(/*cluster=*/0, Layout::kHeaders.first);
  newer.write(Layout::kHeaders.first,
              *header.begin_sector().put_text("tenure").put(kFormatVersion + 1).finish().data);
  cluster.swap_disk(kB, newer);
  cluster.wait(1min);

  EXPECT_THAT(cluster.view(0).disks.at(kB).detail, HasSubstr("this version of Tenure"));
  EXPECT_FALSE(cluster.repair(0, kB));
  EXPECT_TRUE(cluster.contents(kB).same_contents(newer));
}

TEST(DisksThatForget, ABlipOnEveryPathStopsNoRenewal) {
  Stage cluster;
  cluster.kill_disk(kC);
  cluster.acquire(kHolder, "vm");
  cluster.blip({kHolder, kRival, kWitness}, {kA, kB});

  EXPECT_EQ(cluster.acquire(kRival, "vm", 2min).outcome, Outcome::kTimeout);
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(DisksThatForget, ACutIsNoReconnectionEvenIfAWriteWasAborted) {
  Stage cluster;
  cluster.kill_disk(kC);
  cluster.hide(kHolder, {kA, kB}, 15s);
  cluster.wait(20s);
  EXPECT_THAT(cluster.acquire(kHolder, "vm"), granted());
}

TEST(DisksThatForget, EachArrayIsRebootedInTurnAndComesBackIntactOldOrEmpty) {
  Stage cluster;
  const Storage old_b = cluster.contents(kB);
  const Generation kept = cluster.acquire(kHolder, "kept").generation;
  for (const DiskNumber disk : {kA, kB, kC}) {
    cluster.swap_disk(disk, disk == kA   ? cluster.contents(kA)
                            : disk == kB ? old_b
                                         : cluster.world.blank_disk());
    cluster.wait(1s);
    EXPECT_EQ(cluster.repair(kWitness, disk).has_value(), disk == kC);
    EXPECT_THAT(cluster.acquire(kRival, image_on(disk)), granted());
    cluster.wait(1min);
    ASSERT_EQ(cluster.state_of(disk, kRival), DiskState::kOk);
    cluster.end_doubt(disk);
  }
  cluster.kill_disk(kA);
  EXPECT_EQ(cluster.acquire(kRival, "kept").holder.value().generation, kept);
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(DisksThatForget, NoOneBadSectorStopsAFailoverOrAJoin) {
  const Layout layout{host_ids_for(3)};
  for (SectorNo sector = layout.front().first; sector < layout.front().end(); ++sector) {
    SCOPED_TRACE(sector);
    Stage cluster;
    const HostId id = cluster.id_of(kHolder).value();
    const Generation old = cluster.acquire(kHolder, "vm").generation;
    cluster.kill_host(kHolder);
    cluster.corrupt(kB, sector);

    EXPECT_GT(cluster.acquire(kRival, "vm", 1min).generation, old);
    cluster.reboot(kHolder, {.host_id = id});
    EXPECT_TRUE(cluster.joins(kHolder));
  }
}

TEST(DisksThatForget, ASectorWithABadChecksumSetsNoGeneration) {
  Stage cluster;
  const Generation old = cluster.acquire(kHolder, "vm").generation;
  const SectorNo record = cluster.layout().record(cluster.id_of(kHolder).value());
  cluster.release(kHolder, "vm");
  cluster.kill_host(kHolder);
  cluster.contents(kB).write(record, Bytes(kSectorBytes, 0x7f));
  cluster.wait(1min);

  // Generations grow by one a microsecond.
  EXPECT_THAT(cluster.acquire(kRival, "vm").generation,
              testing::AllOf(testing::Gt(old), testing::Lt(old + Duration(2min).count())));
}

}  // namespace
}  // namespace tenure::sim
