// The runbook's restore: every host stops, most disks go back to a backup, and a maintenance runs.

#include "sim/stories/lost_stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

using std::chrono::years;

class Backups : public LostStage {
 public:
  using LostStage::LostStage;

  void back_up() { copies_ = {contents(kA), contents(kB), contents(kC)}; }
  void restore(const Disks& disks) {
    stop_all();
    for (const DiskNumber disk : disks) swap_disk(disk, copies_[disk]);
    wait(1s);
  }
  void show_backup(const Disks& disks) {
    for (const DiskNumber disk : disks) divert({kWitness}, disk, copies_[disk], kForGood);
  }
  void replace(DiskNumber disk) {
    swap_disk(disk, world.blank_disk());
    wait(5s);
    ASSERT_TRUE(repair(kRival, disk, true));
    wait(2min);
  }

  Chore<Maintained> maintain(MaintenanceOptions options = {}) {
    stop_all();
    Maintainer run(world, kWitness, std::move(options));
    run.await();
    return run.result().value();
  }
  Generation maintain_and_grant(Duration later = 0s) {
    EXPECT_TRUE(maintain());
    EXPECT_TRUE(start_all());
    wait(later);
    return acquire(kHolder, image_on(kA), 2min).generation;
  }

 private:
  void stop_all() {
    for (const HostNumber host : world.all_hosts()) kill_host(host);
    wait(5s);
  }

  std::vector<Storage> copies_;
};

// K212.
TEST(RestoredBackups, LetNoGenerationFallHoweverManyMaintenancesTheyMissed) {
  for (const int missed : {1, 2, 5}) {
    SCOPED_TRACE(missed);
    Backups cluster;
    cluster.back_up();
    Generation last = 0;
    for (int count = 0; count < missed; ++count) last = cluster.maintain_and_grant(10min);
    for (int restores = 0; restores < 2; ++restores) {
      cluster.restore({kA, kB, kC});
      const Generation next = cluster.maintain_and_grant();
      EXPECT_GT(next, std::exchange(last, next));
    }
  }
}

TEST(RestoredBackups, LetNoneFallThoughTheWallClockIsUnset) {
  for (const bool missed_one : {false, true}) {
    SCOPED_TRACE(missed_one);
    Backups cluster;
    cluster.back_up();
    if (missed_one) cluster.maintain_and_grant();
    cluster.world.context().wall_errors[kWitness] = -years(50);
    cluster.cut(cluster.world.all_hosts(), {kC}, Cut::kLoseRequests, 11min);
    cluster.wait(10min);
    const Generation last = cluster.acquire(kHolder, image_on(kB), 30s).generation;
    ASSERT_GT(last, 0);
    cluster.restore({kA, kB});
    cluster.wait(2min);
    const Chore<Maintained> refused = cluster.maintain();
    ASSERT_FALSE(refused);
    EXPECT_THAT(refused.error().reason, HasSubstr("date is behind the disks"));
    // The disks may hide years of grants.
    EXPECT_GT(cluster.maintain({.date_is_right = true}).value().cluster.floor,
              last + Duration(years(8)).count());
  }
}

// R500. No run steps ahead of the date, whatever it leaves out and however far behind its clock is.
TEST(RestoredBackups, LetNoneFallThoughTheyUndoAMaintenanceThatCouldNotSeeAll) {
  for (const bool is_behind : {false, true}) {
    SCOPED_TRACE(is_behind);
    Backups cluster;
    cluster.back_up();
    cluster.wait(10min);
    cluster.world.context().wall_errors[kWitness] = is_behind ? -5min : 0min;
    const Chore<Maintained> undone = cluster.maintain({.without = DiskSet().set(kC, !is_behind)});
    cluster.world.context().wall_errors[kWitness] = 0s;
    cluster.restore({kA, kB, kC});
    EXPECT_GT(cluster.maintain().value().cluster.floor, undone.value().cluster.floor);
  }
}

// R500. Only A and B had the last grant, and B has forgotten it.
TEST(RestoredBackups, GetNoMaintenanceFromAClockThatIsBehindWhileADiskIsLeftOut) {
  Backups cluster;
  cluster.wait(10min);
  cluster.back_up();
  cluster.cut(cluster.world.all_hosts(), {kC}, Cut::kLoseRequests, 11min);
  cluster.wait(10min);
  const Generation last = cluster.acquire(kHolder, image_on(kB), 30s).generation;
  cluster.restore({kB});
  cluster.wait(2min);
  cluster.world.context().wall_errors[kWitness] = -21min;
  const MaintenanceOptions without_a{.without = DiskSet().set(kA)};
  const Chore<Maintained> refused = cluster.maintain(without_a);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().reason, HasSubstr("Set its clock"));
  cluster.world.context().wall_errors[kWitness] = 0s;
  EXPECT_GT(cluster.maintain(without_a).value().cluster.floor, last);
}

// C shows no host at all, though any may have run on A and B.
TEST(RestoredBackups, NorWhileMostAreFromAnEarlierRevision) {
  Backups cluster;
  cluster.back_up();
  ASSERT_TRUE(cluster.maintain());
  cluster.restore({kA, kB});
  cluster.world.context().wall_errors[kWitness] = -1h;
  const Chore<Maintained> refused = cluster.maintain();
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error().reason, HasSubstr("Set its clock"));
}

TEST(RestoredBackups, AClockThatIsCenturiesAheadUsesUpFewGenerations) {
  Backups cluster;
  const Generation before = cluster.acquire(kHolder, "vm").generation;
  cluster.world.context().wall_errors[kWitness] = years(150);
  EXPECT_LT(cluster.maintain().value().cluster.floor - before, Generation{1} << 51);
}

// T642. The run at the end is killed after each of its first writes, or not at all.
TEST(RestoredBackups, OutrankADiskThatReturnsWithTheHistoryThatWasGivenUp) {
  for (const int missed : {1, 2}) {
    for (uint32_t nth = 5; nth <= 10; ++nth) {
      SCOPED_TRACE(fmt::format("{} missed, write {}", missed, nth));
      Backups cluster;
      cluster.back_up();
      for (int count = 0; count < missed; ++count) cluster.maintain_and_grant();
      cluster.run_guest(kRival, "old", "x");
      cluster.wait(5s);
      cluster.restore({kA, kB});
      cluster.kill_disk(kC);
      ASSERT_TRUE(cluster.maintain({.without = DiskSet().set(kC)}));
      ASSERT_TRUE(cluster.start_all());
      cluster.run_guest(kHolder, image_on(kB), "y");
      cluster.bury(kHolder);
      cluster.start_disk(kC);
      cluster.wait(10s);
      EXPECT_THAT(cluster.view(kRival).disks[kC].detail, HasSubstr("tenure disk repair 2"));
      ASSERT_THAT(cluster.acquire(kRival, image_on(kA), 1min), granted());
      ASSERT_TRUE(cluster.release(kRival, image_on(kA)));

      cluster.restore({});
      if (Maintainer run(cluster.world, kWitness, {.keep_lost = true}); nth > 5)
        run.upon_write(nth, [&] { run.kill(); }, [](DiskNumber) { return Layout::scratch(); });
      ASSERT_TRUE(cluster.maintain({.keep_lost = true}));
      ASSERT_TRUE(cluster.start_all());
      EXPECT_THAT(cluster.names(kRival), testing::ElementsAre(image_on(kB)));
    }
  }
}

// K431.
TEST(RestoredBackups, AreTakenThoughMostAreFromBeforeTheirRepairs) {
  for (const bool names_luns : {false, true}) {
    Backups cluster({.hostility = {.names_luns = names_luns}});
    cluster.back_up();
    for (const DiskNumber disk : {kB, kC}) cluster.replace(disk);
    const Generation last = cluster.acquire(kHolder, image_on(kA)).generation;
    cluster.restore({kB, kC});
    ASSERT_TRUE(cluster.maintain({.restored = !names_luns}));
    ASSERT_TRUE(cluster.start_all());
    EXPECT_GT(cluster.acquire(kHolder, image_on(kA), 2min).generation, last);
    for (const DiskNumber disk : {kB, kC})
      EXPECT_EQ(cluster.state_of(disk, kRival), DiskState::kOk);
  }
}

TEST(RestoredBackups, AreToldFromRetiredLunsByTheirWwids) {
  Backups cluster({.hostility = {.names_luns = true}});
  cluster.back_up();
  for (const DiskNumber disk : {kB, kC}) cluster.replace(disk);
  ASSERT_TRUE(cluster.maintain());
  cluster.show_backup({kB, kC});
  const Chore<Maintained> done = cluster.maintain();
  ASSERT_FALSE(done);
  EXPECT_THAT(done.error().reason, HasSubstr("disk 1 has been replaced"));
  EXPECT_FALSE(cluster.maintain({.restored = true}));
}

// R521. A later repair in the same place, or a maintenance, does not hide that the disks moved.
TEST(RestoredBackups, NeedTheOperatorsWordIfDisksWithNoWwidsHaveMoved) {
  for (const bool goes_on : {false, true}) {
    Backups cluster({.hostility = {.names_luns = false}});
    cluster.back_up();
    for (const DiskNumber disk : {kB, kC}) {
      cluster.world.array(disk).relink();
      cluster.replace(disk);
      if (goes_on) cluster.replace(disk);
    }
    ASSERT_TRUE(!goes_on || cluster.maintain());
    cluster.restore({kB, kC});
    const Chore<Maintained> done = cluster.maintain();
    ASSERT_FALSE(done);
    EXPECT_THAT(done.error().reason, HasSubstr("this may be the old LUN"));
    EXPECT_TRUE(cluster.maintain({.restored = true}));
    EXPECT_TRUE(cluster.start_all());
  }
}

// R521. Each comes back as it was when it was swapped out.
TEST(RestoredBackups, AreToldFromRetiredLunsThatSawEachOthersRepairs) {
  for (const bool maintains_between : {false, true}) {
    Backups cluster({.hostility = {.names_luns = false}});
    std::vector<Storage> retired;
    for (const DiskNumber disk : {kA, kB}) {
      if (maintains_between) cluster.maintain_and_grant(1min);
      retired.push_back(cluster.contents(disk));
      cluster.replace(disk);
    }
    cluster.restore({});
    for (const DiskNumber disk : {kA, kB})
      cluster.divert({kWitness}, disk, retired[disk], kForGood);
    const Chore<Maintained> done = cluster.maintain();
    ASSERT_FALSE(done);
    EXPECT_THAT(done.error().reason, HasSubstr("this may be the old LUN"));
    EXPECT_TRUE(cluster.maintain({.restored = true}));
  }
}

// R561. They read just as the new LUNs would, if the backup had been restored onto those.
TEST(RestoredBackups, AreNotTakenForRetiredLunsThatHaveGoneBackToThem) {
  Backups cluster({.hostility = {.names_luns = false}});
  cluster.back_up();
  for (const DiskNumber disk : {kA, kB}) cluster.replace(disk);
  cluster.restore({});
  cluster.show_backup({kA, kB});
  const Chore<Maintained> done = cluster.maintain();
  ASSERT_FALSE(done);
  EXPECT_THAT(done.error().reason, HasSubstr("this may be the old LUN"));
}

// R560. The one disk that was not restored shows a host that fell silent with all the others.
TEST(RestoredBackups, KeepNoGuestUnaskedThoughItsHostLackedTheLastDiskOnlyAtTheEnd) {
  Backups cluster;
  cluster.run_guest(kHolder, image_on(kA), "x");
  cluster.wait(1min);
  cluster.back_up();
  cluster.wait(1min);
  cluster.hide(kHolder, {kC});
  EXPECT_TRUE(cluster.release(kHolder, image_on(kA)));
  cluster.restore({kA, kB});
  const Chore<Maintained> done = cluster.maintain();
  ASSERT_FALSE(done);
  EXPECT_THAT(done.error().reason, HasSubstr("--forget-lost"));
  ASSERT_TRUE(cluster.maintain({.forget_lost = true}));
  ASSERT_TRUE(cluster.start_all());
  EXPECT_THAT(cluster.names(kRival), testing::IsEmpty());
}

// R520, R560. However young, a backup has the same bytes as the disks after a power loss.
TEST(RestoredBackups, KeepTheirGuestsOnlyOnTheOperatorsWord) {
  for (const bool forgets : {false, true}) {
    for (const bool just_maintained : {false, true}) {
      Backups cluster;
      cluster.run_guest(kHolder, "db", "old");
      cluster.wait(5s);
      ASSERT_TRUE(!just_maintained || cluster.maintain({.keep_lost = true}));
      cluster.back_up();
      cluster.restore({kA, kB, kC});
      const Chore<Maintained> done = cluster.maintain();
      ASSERT_FALSE(done);
      EXPECT_THAT(done.error().reason, HasSubstr("guests such as \"db\" are lost"));
      ASSERT_TRUE(cluster.maintain({.forget_lost = forgets, .keep_lost = !forgets}));
      ASSERT_TRUE(cluster.start_all());
      EXPECT_THAT(cluster.names(kRival), testing::SizeIs(forgets ? 0 : 1));
    }
  }
}

}  // namespace
}  // namespace tenure::sim
