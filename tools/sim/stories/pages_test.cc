// The holder has so many leases that its filter matches every name, and its pages tell them apart.

#include "protocol/layout/page.h"
#include "protocol/layout/record.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

std::vector<std::string> names_in_row(size_t row, size_t count) {
  std::vector<std::string> names;
  for (int number = 0; names.size() < count; ++number) {
    std::string name = fmt::format("vm-{}", number);
    if (row_of(LeaseKey::of(name)) == row) names.push_back(std::move(name));
  }
  return names;
}

struct DenseStage : Stage {
  explicit DenseStage(Setup setup = {}) : Stage(setup) { hold_many(kHolder, "ballast-", 3000); }

  void hold(HostNumber host, const std::vector<std::string>& leases) {
    std::vector<const Call*> calls;
    calls.reserve(leases.size());
    for (const std::string& lease : leases) calls.push_back(&ask(host, Ask{.lease = lease}));
    for (const Call* call : calls) ASSERT_THAT(await(*call), granted());
    wait(100ms);
  }
  void hold_many(HostNumber host, const std::string& prefix, size_t count) {
    std::vector<std::string> leases;
    while (leases.size() < count) leases.push_back(fmt::format("{}{}", prefix, leases.size()));
    hold(host, leases);
  }

  Record record() {
    return decode_record(sector_at(*contents(kA).read(layout().record(id), 1), 0));
  }
  SectorNo page_of(const std::string& lease) const {
    return layout().page(id, row_of(LeaseKey::of(lease)));
  }
  Range area() const { return {layout().area(id), Layout::kAreaSectors}; }
  Extent copy(Range range) { return {range.first, contents(kA).read(range.first, range.count)}; }
  void put_back(const Extent& old, const Disks& disks = {kA, kB, kC}) {
    for (const DiskNumber disk : disks) contents(disk).write(old.first, *old.data);
  }
  bool disks_agree_on(Range range) {
    const auto on = [&](DiskNumber disk) { return *contents(disk).read(range.first, range.count); };
    return on(kA) == on(kB) && on(kB) == on(kC);
  }

  // In sectors, on all disks together.
  std::pair<size_t, size_t> read_and_written_by(const Step& step) {
    for (const DiskNumber disk : {kA, kB, kC}) world.array(disk).take_io();
    step();
    std::pair<size_t, size_t> sectors;
    for (const DiskNumber disk : {kA, kB, kC}) {
      const judge::IoRecord io = world.array(disk).take_io();
      sectors.first += io.read_bytes / kSectorBytes;
      sectors.second += io.written_bytes / kSectorBytes;
    }
    return sectors;
  }

  const HostId id = *id_of(kHolder);
};

TEST(Pages, SpareABallotTheAreaWhetherOrNotItsHostHasTheLease) {
  DenseStage stage;
  const auto [read, written] = stage.read_and_written_by([&] {
    EXPECT_THAT(stage.acquire(kRival, "vm"), granted());
    EXPECT_THAT(stage.acquire(kRival, "ballast-1500"), busy());
    EXPECT_EQ(stage.holder_of("ballast-7", kRival).value().id, stage.id);
  });
  EXPECT_LT(read, stage.record().area_sectors);
}

TEST(Pages, ADenseHostWritesOnlyWhatChanged) {
  DenseStage stage;
  const auto [read, written] = stage.read_and_written_by([&] {
    EXPECT_THAT(stage.acquire(kHolder, "vm"), granted());
    stage.wait(10ms);
    stage.release(kHolder, "vm");
  });
  // Three versions go to three disks, and each host may send a pulse meanwhile.
  EXPECT_LE(written, 3 * 3 * (2 + stage.record().stripe_sectors()) + 3 * 3);
}

TEST(Pages, OneThatEveryDiskHasLostHidesNoLease) {
  DenseStage stage;
  const Extent old = stage.copy({stage.page_of("vm")});
  stage.hold(kHolder, {"vm"});
  stage.put_back(old);
  EXPECT_THAT(stage.acquire(kRival, "vm"), busy());
  EXPECT_EQ(stage.holder_of("vm", kWitness).value().id, stage.id);
}

TEST(Pages, OneThatWasReadBeforeAGrantHidesNoLease) {
  DenseStage stage;
  ASSERT_THAT(stage.acquire(kRival, "vm"), granted());
  stage.release(kRival, "vm");
  ASSERT_THAT(stage.acquire(kHolder, "vm"), granted());
  EXPECT_THAT(stage.acquire(kRival, "vm"), busy());
}

TEST(Pages, ShowAHolderThatHadStoodInLine) {
  DenseStage stage;
  ASSERT_THAT(stage.acquire(kWitness, "vm"), granted());
  const Story::Call& call = stage.ask(kHolder, "vm", 1min);
  stage.wait(100ms);
  // So its page is written while it is in line.
  stage.hold(kHolder, names_in_row(row_of(LeaseKey::of("vm")), 1));
  stage.release(kWitness, "vm");
  ASSERT_THAT(stage.await(call), granted());
  EXPECT_THAT(stage.acquire(kRival, "vm"), busy());
}

TEST(Pages, AStripeThatEveryDiskHasLostHidesNoLease) {
  DenseStage stage;
  const Extent old = stage.copy(stage.area());
  stage.hold(kHolder, {"vm"});
  // The record then names a stripe that is older than itself.
  stage.release(kHolder, "ballast-0");
  stage.freeze(kHolder, Part::kWholeHost, 5s);
  stage.put_back(old);
  const Story::Call& call = stage.ask(kRival, "vm");
  stage.wait(3s);
  EXPECT_FALSE(call.granted());
  for (const DiskNumber disk : {kA, kB, kC}) stage.doubt_for_good(disk);
}

// The rival guesses its generation before the holder does, and reads the holder's record while that
// has the lease. The page that it reads next may be the only sign of that generation.
TEST(Pages, AReleaseBetweenTwoReadsLeavesAFloor) {
  for (uint32_t nth = 1; nth <= 6; ++nth) {
    DenseStage stage({.timers = kRareRenewals});
    stage.wait_for_renewal(kRival);
    // With the old page at hand, it reads the new one only after the table.
    stage.hold(kRival, {"vm"});
    stage.release(kRival, "vm");
    stage.wait(10ms);
    const Story::Call& call = stage.ask(kRival, Ask{.lease = "vm", .wait = 1min});
    stage.freeze_at(kRival, {Moment::kWriteSent, 1}, 100ms);
    stage.wait(50ms);
    const AcquireResult first = stage.await(stage.ask(kHolder, Ask{.lease = "vm"}));
    ASSERT_THAT(first, granted());
    stage.freeze_at(kRival, {Moment::kReadSent, nth}, 100ms);
    stage.release(kHolder, "vm");
    EXPECT_GT(stage.await(call).generation, first.generation) << nth;
  }
}

TEST(Pages, OutliveMoreVersionsThanARecordCanCount) {
  DenseStage stage;
  for (int round = 0; round < Record::kGreatestAge; ++round) {
    ASSERT_THAT(stage.await(stage.ask(kHolder, Ask{.lease = "vm"})), granted());
    stage.release(kHolder, "vm");
    const AcquireResult refusal = stage.acquire(kRival, fmt::format("ballast-{}", 11 * round));
    ASSERT_THAT(refusal, busy());
    ASSERT_NE(refusal.holder.value().generation, 0);
  }
}

TEST(Pages, AFullRowCostsItsHostNoLease) {
  DenseStage stage;
  const std::vector<std::string> leases = names_in_row(0, kMaxLeasesPerHost - 3000);
  stage.hold(kHolder, leases);
  EXPECT_FALSE(stage.record().page_stamp(0));
  EXPECT_THAT(stage.acquire(kHolder, "one-more").reason, HasSubstr("4096"));
  EXPECT_THAT(stage.acquire(kRival, leases.front()), busy());
  EXPECT_THAT(stage.acquire(kRival, leases.back()), busy());

  for (const std::string& lease : leases) stage.clients(kHolder).release(lease);
  stage.wait(1s);
  EXPECT_TRUE(stage.record().page_stamp(0));
  EXPECT_THAT(stage.acquire(kRival, leases.back()), granted());
}

TEST(Pages, ARestoredDiskGetsEverySectorBack) {
  DenseStage stage;
  const Storage old = stage.contents(kB);
  stage.hold_many(kHolder, "vm-", 200);
  stage.swap_disk(kB, old);
  stage.wait(2s);
  EXPECT_TRUE(stage.disks_agree_on(stage.layout().pages()));
  EXPECT_TRUE(stage.disks_agree_on(stage.area()));
}

TEST(Pages, TheirHostMendsABadOne) {
  DenseStage stage;
  const SectorNo page = stage.page_of("ballast-1");
  stage.corrupt(kB, page);
  EXPECT_THAT(stage.acquire(kRival, "ballast-1"), busy());
  EXPECT_TRUE(stage.world.run_until([&] { return stage.disks_agree_on({page}); }, 15min, 1s));
}

TEST(Pages, ARestartedDaemonKeepsThem) {
  DenseStage stage;
  stage.kill_daemon(kHolder, 100ms);
  stage.wait(5s);
  EXPECT_THAT(stage.record().page_ages, testing::Each(testing::Gt(0)));
  EXPECT_THAT(stage.acquire(kRival, "ballast-2999"), busy());
  EXPECT_THAT(stage.acquire(kRival, "vm"), granted());
}

TEST(Pages, WaitForSlowDisksToRecover) {
  DenseStage stage;
  stage.slow({kA, kB, kC}, {.latency = 500ms}, 30s);
  stage.wait(10s);
  stage.hold_many(kHolder, "vm-", 200);
  EXPECT_THAT(stage.record().page_ages, testing::Contains(0));
  EXPECT_THAT(stage.acquire(kRival, "vm-199"), busy());
  stage.wait(2min);
  EXPECT_THAT(stage.record().page_ages, testing::Each(testing::Gt(0)));
}

// The simulator's hosts compute in no time, so this counts the turns of the event loop.
TEST(Pages, ALargeBatchLeavesTimeForPulses) {
  Stage stage({.hosts = 24});
  for (HostNumber host = 1; host < 24; ++host) {
    for (int number = 0; number < 1000; ++number)
      stage.clients(host).acquire({.lease = fmt::format("ballast-{}-{}", host, number)});
  }
  stage.wait(1s);
  std::vector<const Story::Call*> calls;
  while (calls.size() < kMaxLeasesPerHost)
    calls.push_back(&stage.ask(kHolder, Ask{.lease = fmt::format("vm-{}", calls.size())}));
  stage.world.context().reached.clear();
  for (const Story::Call* call : calls) ASSERT_THAT(stage.await(*call), granted());
  EXPECT_THAT(stage.world.context().reached, testing::Contains("pages: left time for pulses"));
}

}  // namespace
}  // namespace tenure::sim
