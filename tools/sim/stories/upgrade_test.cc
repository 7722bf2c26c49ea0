// `tenure maintain` on disks that earlier releases wrote. tests/format*/make.py say what they hold.

#include <zlib.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "protocol/admin/old_formats.h"
#include "protocol/layout/reseal.h"
#include "protocol/layout/wall_floor.h"
#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

constexpr HostId kOldIds = 6;

Storage load(Storage storage, int version, DiskNumber disk) {
  const std::unique_ptr<gzFile_s, decltype(&gzclose)> file(
      gzopen(fmt::format(OLD_DISKS "{}/narrow{}.gz", version, disk).c_str(), "rb"), gzclose);
  Bytes bytes(kSectorBytes);
  for (SectorNo sector = 0; gzread(file.get(), bytes.data(), kSectorBytes) > 0; ++sector) {
    if (!is_blank(bytes)) storage.write(sector, bytes);
  }
  return storage;
}

class OldCluster : public Stage {
 public:
  explicit OldCluster(int version, Hostility hostility = kHostile)
      : Stage({.hostility = hostility}),
        format(version == 1 ? kFormat1 : kFormat2),
        before(nlohmann::json::parse(
            std::ifstream(fmt::format(OLD_DISKS "{}/generations.json", version)))["narrow"]) {
    kill_all();
    wait(1min);
    for (const DiskNumber disk : world.all_disks())
      contents(disk) = load(world.blank_disk(), version, disk);
  }

  void kill_all() {
    for (const HostNumber host : world.all_hosts()) kill_host(host);
  }
  std::optional<Label> old_label(DiskNumber disk) {
    return format.decode_headers(old_headers(disk));
  }
  Bytes old_headers(DiskNumber disk) { return *contents(disk).read(format.headers.first, 2); }
  size_t open_to_old_hosts() {
    return std::ranges::count_if(world.all_disks(), [this](DiskNumber disk) {
      return old_label(disk) && old_label(disk)->state == Label::State::kOpen;
    });
  }
  bool maintains(MaintenanceOptions options = {}) {
    return Maintainer(world, kWitness, std::move(options)).await();
  }

  bool upon_write(Maintainer& run, uint32_t nth, const Step& action) {
    return run.upon_write(nth, action, [this](DiskNumber disk) {
      return old_label(disk) ? format.probes(kOldIds) : Layout::scratch();
    });
  }

  void expect_upgraded() {
    ASSERT_TRUE(start_all());
    EXPECT_EQ(view(kRival).timers, *Timers::custom(1s, 16s));
    EXPECT_GT(acquire(kRival, "vm", 5min).generation, before);
  }

  const OldFormat& format;
  Generation before;
};

using Upgrade = testing::TestWithParam<int>;

TEST_P(Upgrade, KeepsTheClusterAndItsTimersAndGenerationsStillRise) {
  OldCluster cluster(GetParam());
  const Cluster old = cluster.old_label(kA)->cluster;
  Maintainer run(cluster.world, kWitness, {});
  ASSERT_TRUE(run.await());

  const Maintained& done = **run.result();
  EXPECT_EQ(done.cluster.origin, old.origin);
  EXPECT_EQ(done.cluster.layout.host_ids, kOldIds);
  EXPECT_EQ(done.bad_sectors, 0);
  // A second upgrade of the same disks, from a backup, thus starts higher.
  EXPECT_EQ(done.cluster.floor, first_floor(done.cluster.dated));
  EXPECT_EQ(cluster.first_blank_sector(kB, done.cluster.layout), std::nullopt);
  cluster.expect_upgraded();
}

// The date puts the new floor far above these disks' generations, so only this shows them read.
TEST_P(Upgrade, ReadsTheLastGenerationInTheOldRecords) {
  OldCluster cluster(GetParam());
  const Range survey = cluster.format.survey(kOldIds);
  const Buffer sectors = cluster.contents(kA).read(survey.first, survey.count);
  const Remains remains = cluster.format.decode_remains(*cluster.old_label(kA), *sectors);
  EXPECT_GE(remains.highest(), cluster.before);
}

// W20. Format 2 kept the longest queues of its hosts in the marks.
TEST(UpgradeOfQueues, MakesRoomForTheHostsThatRanEvenIfItIsInterrupted) {
  constexpr size_t kDepthInTheMarks = 244;
  constexpr SectorNo kFromMarksToEnd = 1 + 5 * kOldIds;
  for (const bool interrupted : {false, true}) {
    OldCluster cluster(2);
    const SectorNo marks = cluster.format.survey(kOldIds).end() - kFromMarksToEnd;
    Bytes sector = *cluster.contents(kA).read(marks, 1);
    sector[kDepthInTheMarks + 1] = 4096 >> 8;
    cluster.contents(kA).write(
        marks, *reseal(sector_at(sector, 0), cluster.old_label(kA)->cluster.id, marks));
    if (interrupted) {
      const Maintainer first(cluster.world, kWitness, {});
      ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.old_label(kC); }, 5min, 100us));
    }
    Maintainer run(cluster.world, kWitness, {});
    ASSERT_TRUE(run.await());
    EXPECT_EQ((*run.result())->cluster.queue_bound, 4096) << interrupted;
  }
}

// Once every header has been converted, the next run does not know that it is an upgrade.
TEST_P(Upgrade, KeepsTheQueueBoundThatAnInterruptedRunChose) {
  OldCluster cluster(GetParam());
  {
    const Maintainer first(cluster.world, kWitness, {.queue_bound = 4096});
    ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.old_label(kC); }, 5min, 100us));
  }
  Maintainer run(cluster.world, kWitness, {});
  ASSERT_TRUE(run.await());
  EXPECT_EQ((*run.result())->cluster.queue_bound, 4096);
}

TEST_P(Upgrade, GoesOnWithOneCopyOfTheOldHeader) {
  for (const SectorNo sector : {0, 1}) {
    OldCluster cluster(GetParam());
    cluster.contents(kB).spoil(cluster.format.headers.first + sector);
    ASSERT_TRUE(cluster.maintains()) << sector;
    cluster.expect_upgraded();
  }
}

TEST_P(Upgrade, AHostSaysWhatToRun) {
  OldCluster cluster(GetParam());
  const Storage copy = cluster.contents(kA);
  Boot& boot = cluster.world.start(kHolder);
  EXPECT_FALSE(cluster.joins(kHolder));
  EXPECT_THAT(boot.daemon().fatal_error(), HasSubstr("run `tenure maintain`"));
  EXPECT_TRUE(cluster.contents(kA).same_contents(copy));
}

TEST_P(Upgrade, GivesWayToAnOldHostThatRenewsAndLeavesTheHeadersAsTheyWere) {
  OldCluster cluster(GetParam());
  const Bytes headers = cluster.old_headers(kA);
  Maintainer run(cluster.world, kWitness, {});
  ASSERT_TRUE(cluster.world.run_until([&] { return cluster.open_to_old_hosts() == 0; }, 5min));
  cluster.wait(15s);
  cluster.corrupt(kB, cluster.format.survey(kOldIds).end() - 1);

  ASSERT_FALSE(run.await());
  EXPECT_EQ(run.result()->error().kind, Setback::kBusy);
  EXPECT_TRUE(cluster.old_headers(kA) == headers);
}

TEST_P(Upgrade, CanBeKilledAfterAnyWriteAndRunAgain) {
  uint32_t nth = 1;
  for (; !HasFailure(); ++nth) {
    SCOPED_TRACE(nth);
    OldCluster cluster(GetParam());
    Maintainer first(cluster.world, kWitness, {});
    if (!cluster.upon_write(first, nth, [&] { first.kill(); })) break;
    // Three writes announce the run, and the next three close the disks.
    EXPECT_EQ(cluster.open_to_old_hosts(), 6 - std::clamp(nth, 3U, 6U));

    // If it got far enough, a host joins, and its grant must count too.
    cluster.world.start(kHolder);
    if (cluster.joins(kHolder, 1min)) {
      const Generation granted = cluster.acquire(kHolder, image_on(kA), 5min).generation;
      EXPECT_GT(granted, std::exchange(cluster.before, granted));
    }
    cluster.kill_all();
    ASSERT_TRUE(cluster.maintains());
    cluster.expect_upgraded();
  }
  EXPECT_GT(nth, 40);
}

TEST_P(Upgrade, ARunThatWakesAfterAnotherResetsNobody) {
  for (uint32_t nth = 1; !HasFailure(); ++nth) {
    SCOPED_TRACE(nth);
    OldCluster cluster(GetParam());
    Maintainer first(cluster.world, kWitness, {});
    const auto freeze = [&](DiskNumber) { first.process().freeze(5min); };
    cluster.upon_write(first, nth, [&] { cluster.when(kWitness, Moment::kWriteSent, freeze); });
    cluster.world.run_until([&] { return !first.process().running(); }, 1min);
    if (first.result()) break;
    ASSERT_TRUE(cluster.maintains());
    cluster.expect_upgraded();

    cluster.wait(6min);
    EXPECT_EQ(cluster.resets(), 0);
    EXPECT_LE(cluster.open_to_old_hosts(), 1);
    cluster.reboot(kHolder);
    ASSERT_TRUE(cluster.joins(kHolder));
    EXPECT_TRUE(cluster.acquire(kHolder, "vm", 1min).holder);
  }
}

// Tenure 0.1's own maintenance has reopened the disks, and left a sealed header further in.
TEST(FirstFormat, IsBelievedWhileItsHeaderStands) {
  OldCluster cluster(1);
  for (const DiskNumber disk : cluster.world.all_disks()) {
    Label stale = *cluster.old_label(disk);
    stale.cluster.timers = *Timers::custom(1s, 16s);
    stale.cluster.floor = 0;
    --stale.cluster.revision;
    stale.state = Label::State::kSealed;
    cluster.contents(disk).write(Layout::kHeaders.first, *encode_headers(stale).data);
  }
  const uint32_t revision = cluster.old_label(kA)->cluster.revision;
  Maintainer run(cluster.world, kWitness, {});
  ASSERT_TRUE(run.await());
  EXPECT_GT((*run.result())->cluster.revision, revision);
  EXPECT_EQ(cluster.open_to_old_hosts(), 0);
  cluster.expect_upgraded();
}

TEST_P(Upgrade, ADiskThatIsLeftOutIsRepairedAfterwards) {
  OldCluster cluster(GetParam());
  ASSERT_TRUE(cluster.maintains({.without = DiskSet().set(kB)}));
  ASSERT_TRUE(cluster.start_all());
  EXPECT_THAT(cluster.view(kRival).disks[kB].detail, HasSubstr("tenure disk repair 1"));
  const Result<> refused = cluster.repair(kHolder, kB);
  ASSERT_FALSE(refused);
  EXPECT_THAT(refused.error(), HasSubstr("add --vacated"));
  ASSERT_TRUE(cluster.repair(kHolder, kB, true));
  EXPECT_FALSE(cluster.old_label(kB));
  EXPECT_GT(cluster.acquire(kRival, image_on(kB), 5min).generation, cluster.before);
}

TEST(FirstFormat, LeavesTablesThatALaterMaintenanceTellsFromOtherData) {
  OldCluster cluster(1);
  ASSERT_TRUE(cluster.maintains());
  const Bytes noise(kSectorBytes, 0x5a);
  ExtentBuilder earlier(12345, 32);
  earlier.begin_sector({1, 7});
  cluster.contents(kA).write(32, *earlier.finish().data);
  cluster.contents(kB).write(5, noise);
  EXPECT_TRUE(cluster.maintains());

  cluster.contents(kC).write(8, noise);
  EXPECT_FALSE(cluster.maintains());
}

TEST_P(Upgrade, RefusesADiskThatHadBeenReplaced) {
  OldCluster cluster(GetParam());
  Label replaced = *cluster.old_label(kC);
  ASSERT_EQ(std::exchange(replaced.copy, 0), GetParam());
  cluster.contents(kC).write(cluster.format.headers.first,
                             *cluster.format.relabel(cluster.old_headers(kC), replaced).data);

  Maintainer run(cluster.world, kWitness, {});
  ASSERT_FALSE(run.await());
  EXPECT_THAT(run.result()->error().reason, HasSubstr("disk 2 has been replaced"));
}

TEST_P(Upgrade, NamesEachLun) {
  OldCluster cluster(GetParam(), {.names_luns = true});
  ASSERT_TRUE(cluster.maintains());
  cluster.world.start(kHolder, {.demands_identities = true});
  EXPECT_THAT(cluster.acquire(kHolder, "vm", 1min), granted());
  for (const DiskNumber disk : {kA, kB, kC})
    EXPECT_EQ(cluster.state_of(disk, kHolder), DiskState::kOk);
}

// Each copy of a header is a sector of its own, so one write can change either alone.
TEST_P(Upgrade, CanBeRunAgainAfterAWriteOfHeadersIsTorn) {
  uint32_t torn = 0;
  for (const SectorNo copy : {0, 1}) {
    for (uint32_t nth = 1; !HasFailure(); ++nth) {
      SCOPED_TRACE(nth);
      OldCluster cluster(GetParam());
      Maintainer first(cluster.world, kWitness, {});
      std::vector<Storage> earlier;
      const auto note = [&] {
        for (const DiskNumber disk : {kA, kB, kC}) earlier.push_back(cluster.contents(disk));
      };
      if (!cluster.upon_write(first, nth, note)) break;
      if (!cluster.upon_write(first, 1, [&] { first.kill(); })) break;
      const uint32_t torn_before = torn;
      for (const DiskNumber disk : {kA, kB, kC}) {
        for (const SectorNo sector : {copy, Layout::kHeaders.first + copy}) {
          const Buffer old = earlier[disk].read(sector, 1);
          torn += *cluster.contents(disk).read(sector, 1) != *old;
          cluster.contents(disk).write(sector, *old);
        }
      }
      if (torn == torn_before) continue;
      ASSERT_TRUE(cluster.maintains());
      cluster.expect_upgraded();
    }
  }
  EXPECT_GE(torn, 24);
}

INSTANTIATE_TEST_SUITE_P(Formats, Upgrade, testing::Values(1, 2));

// An old daemon renews in whichever slot of its ring is free, and writes nothing else.
TEST(SecondFormat, IsNotUpgradedWhileAHostRenewsInAnySlot) {
  for (SectorNo slot = 0; slot < 4; ++slot) {
    OldCluster cluster(2);
    Maintainer run(cluster.world, kWitness, {});
    ASSERT_TRUE(cluster.world.run_until([&] { return cluster.open_to_old_hosts() == 0; }, 5min));
    cluster.wait(15s);
    cluster.corrupt(kB, kFormat2.survey(kOldIds).end() - (slot + 1) * kOldIds);
    ASSERT_FALSE(run.await()) << slot;
    EXPECT_EQ(cluster.open_to_old_hosts(), 3);
  }
}

// Format 2 left 4 s of a fence time under 30 s for the watchdog, and otherwise 6 s.
TEST(OldTimers, BecomePulsesEverySecondThatRideOutNoLess) {
  const std::pair<Duration, Duration> old_timers[] = {
      {10s, 44s}, {2s, 24s}, {10s, 90s}, {500ms, 9s}, {2s, 16s}, {20s, 31s}, {120s, 1h}};
  for (const auto [renew, fence] : old_timers) {
    const Timers timers = carry_over({.renew = renew, .fence = fence}).value();
    EXPECT_GE(timers.expiry - timers.renew, fence - (fence < 30s ? 4s : 6s) - renew);
  }
}

}  // namespace
}  // namespace tenure::sim
