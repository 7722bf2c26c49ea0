// A disk fails some of its requests, and serves the rest.

#include "sim/stories/rings.h"
#include "sim/stories/stage.h"
#include "sim/world/audit.h"

namespace tenure::sim {
namespace {

struct Health : testing::Test {
  Health() {
    cluster.wait(2min);
    EXPECT_THAT(cluster.acquire(kHolder, "vm"), granted());
    cluster.wait(1s);
  }

  // Unlike a status, this makes no request of its own.
  DiskStatus seen(DiskNumber disk, HostNumber host) {
    return cluster.world.boot(host)->daemon().node().vitals().disks.at(disk).status;
  }
  std::set<DiskState> states_over(Duration length, DiskNumber disk, HostNumber host) {
    std::set<DiskState> states;
    for (const Instant end = cluster.now() + length; cluster.now() < end; cluster.wait(10ms))
      states.insert(seen(disk, host).state);
    return states;
  }
  bool becomes(DiskState state, DiskNumber disk, HostNumber host, Duration limit = 30s) {
    return cluster.world.run_until([&] { return seen(disk, host).state == state; }, limit);
  }
  bool is_mended(DiskNumber disk, Range range, Duration limit) {
    return cluster.world.run_until([&] { return cluster.contents(disk).can_read(range); }, limit);
  }

  Stage cluster;
  const Layout layout = cluster.layout();
  const HostId holder = cluster.id_of(kHolder).value();
};

using testing::ElementsAre;

// The failed write aborts every request, and among them a read of the header.
TEST_F(Health, ADiskIsNotUnreachableForWhatThisHostAborted) {
  std::set<DiskState> states;
  for (Duration lead = 0us; lead < 3ms; lead += 100us) {
    cluster.cut({kHolder}, {kA}, Cut::kErrors, 1s, Traffic::kWrites);
    cluster.ask(kHolder, fmt::format("vm-{}", lead.count()));
    cluster.wait(lead);
    cluster.clients(kHolder).status({}, [](const ClusterStatus&) {});
    cluster.ask(kHolder, fmt::format("other-{}", lead.count()));
    for (const Instant end = cluster.now() + 1s; cluster.now() < end; cluster.wait(100us))
      states.insert(seen(kA, kHolder).state);
    cluster.wait(1min);
  }
  EXPECT_THAT(states, testing::Contains(DiskState::kFailing));
  EXPECT_THAT(states, testing::Not(testing::Contains(DiskState::kUnreachable)));
}

TEST_F(Health, ADiskThatFailsEveryWriteIsFailingUntilOneSucceeds) {
  cluster.cut({kHolder}, {kA}, Cut::kErrors, 3min, Traffic::kWrites);
  cluster.wait(11s);
  EXPECT_THAT(states_over(165s, kA, kHolder), ElementsAre(DiskState::kFailing));
  EXPECT_THAT(seen(kA, kHolder).detail, HasSubstr("writes fail"));
  EXPECT_EQ(seen(kA, kRival).state, DiskState::kOk);
  EXPECT_TRUE(becomes(DiskState::kOk, kA, kHolder, 1min));
  EXPECT_EQ(cluster.resets(), 0);
}

TEST_F(Health, PulsesThatSucceedDoNotHideAnAreaThatCannotBeWritten) {
  cluster.contents(kA).refuse_writes({layout.area(holder)});
  EXPECT_THAT(cluster.acquire(kHolder, "another"), granted());
  cluster.wait(10ms);
  EXPECT_THAT(states_over(5s, kA, kHolder), testing::Not(testing::Contains(DiskState::kOk)));
  EXPECT_THAT(states_over(3min, kA, kHolder), ElementsAre(DiskState::kFailing));

  cluster.contents(kA).refuse_writes({0, 0});
  EXPECT_TRUE(becomes(DiskState::kOk, kA, kHolder, 5s));
}

TEST_F(Health, AHostThatWaitsForAnIdFindsADiskThatTakesNoWrites) {
  cluster.reboot(kRival, {.host_id = holder});
  cluster.wait(1min);
  cluster.contents(kA).refuse_writes(Range::between(0, layout.sectors()));
  EXPECT_TRUE(becomes(DiskState::kFailing, kA, kRival, 45s));
  EXPECT_THAT(states_over(2min, kA, kRival), ElementsAre(DiskState::kFailing));
}

TEST_F(Health, ADiskWhoseErrorsComeAndGoIsNotOkInBetween) {
  const auto flap = [&] {
    cluster.cut({kHolder}, {kA}, Cut::kErrors, 2s);
    return states_over(10s, kA, kHolder);
  };
  for (int times = 0; times < 10; ++times) flap();
  for (int times = 0; times < 10; ++times) EXPECT_FALSE(flap().contains(DiskState::kOk));
  EXPECT_TRUE(becomes(DiskState::kOk, kA, kHolder, 1min));
}

TEST_F(Health, AHostRewritesItsOwnUnreadableSectors) {
  for (const SectorNo sector : {layout.record(holder), layout.area(holder)}) {
    cluster.contents(kA).spoil(sector);
    EXPECT_TRUE(is_mended(kA, {sector}, 21s)) << sector;
  }
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    cluster.contents(kA).spoil(layout.pulse(holder, slot));
    EXPECT_TRUE(is_mended(kA, {layout.pulse(holder, slot)}, 101s)) << slot;
  }
  for (const HostNumber host : cluster.world.all_hosts())
    EXPECT_TRUE(becomes(DiskState::kOk, kA, host, 1min));
  EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
}

TEST_F(Health, AHostRewritesItsBadDoorsAsTheyWere) {
  for (int boots = 0; boots < 2; ++boots) {
    const Range doors = layout.doors(holder);
    const Bytes before = *cluster.contents(kA).read(doors.first, doors.count);
    cluster.contents(kA).spoil(doors.first);
    cluster.corrupt(kA, doors.first + 1);
    EXPECT_TRUE(is_mended(kA, doors, 101s));
    cluster.wait(1s);
    // Only a claimant dates a door.
    ExtentBuilder undated(cluster_id(cluster), doors.first);
    for (const size_t door : {0, 1}) undated.begin_sector(stamp_of(sector_at(before, door)));
    EXPECT_TRUE(*cluster.contents(kA).read(doors.first, doors.count) == *undated.finish().data);

    // The next claim needs that door.
    cluster.hide(kHolder, {kB}, 3min);
    cluster.reboot(kHolder, {.host_id = holder});
    ASSERT_TRUE(cluster.joins(kHolder, 80s));
    cluster.wait(3min);
  }
}

TEST(BadSectors, OfAFreeIdAreMendedByTheNextHostToJoin) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    Stage cluster({.seed = seed, .hosts = 12});
    const Layout layout = cluster.layout();
    const HostId id = cluster.id_of(kWitness).value();
    cluster.kill_host(kWitness);
    cluster.wait(2min);
    const SectorNo sector = seed % 3 == 0 ? layout.record(id) : layout.door(id, seed % 3);
    const Bytes bad(kSectorBytes, 0x55);
    cluster.contents(kA).write(sector, bad);
    cluster.reboot(kRival);
    cluster.wait(2min);
    EXPECT_TRUE(*cluster.contents(kA).read(sector, 1) != bad) << seed;
  }
}

// A host reads its sectors back before it writes them on a new connection.
TEST_F(Health, AnUnreadableRecordIsRewrittenAfterAReconnection) {
  cluster.contents(kA).spoil(layout.record(holder));
  cluster.blip({kHolder}, {kA});
  EXPECT_TRUE(is_mended(kA, {layout.record(holder)}, 3s));
}

TEST_F(Health, AnyHostRewritesAnUnreadablePageOfTheBoard) {
  for (const SectorNo sector : {layout.notice_page(holder), layout.marks()}) {
    cluster.contents(kA).spoil(sector);
    EXPECT_TRUE(is_mended(kA, {sector}, 1min)) << sector;
  }
}

TEST_F(Health, AnyHostRewritesUnreadableHeaders) {
  cluster.contents(kA).spoil(Layout::kHeaders.first);
  cluster.blip({kHolder}, {kA});
  EXPECT_TRUE(is_mended(kA, Layout::kHeaders, 5s));

  // With both gone, it takes a host that is still connected, and has a reason to look.
  cluster.wait(10s);
  cluster.contents(kA).spoil(Layout::kHeaders.first);
  cluster.contents(kA).spoil(Layout::kHeaders.first + 1);
  cluster.cut({kHolder}, {kA}, Cut::kErrors, 11s);
  EXPECT_TRUE(is_mended(kA, Layout::kHeaders, 30s));
  cluster.reboot(kRival);
  ASSERT_TRUE(cluster.joins(kRival));
  EXPECT_TRUE(becomes(DiskState::kOk, kA, kRival));
}

TEST_F(Health, AFreeIdsUnreadableRecordStopsNothingWhileAnotherArrayIsDown) {
  cluster.contents(kA).spoil(layout.record(cluster.unused_id()));
  cluster.kill_disk(kC);
  const std::string lease = image_on(kB);
  EXPECT_THAT(cluster.acquire(kHolder, lease, 5s), granted());
  EXPECT_THAT(states_over(1min, kA, kHolder), ElementsAre(DiskState::kDegraded));
  EXPECT_THAT(seen(kA, kHolder).detail, HasSubstr("cannot be read"));
  EXPECT_THAT(cluster.acquire(kHolder, "at-once"), granted());

  cluster.kill_host(kHolder);
  EXPECT_THAT(cluster.acquire(kRival, lease, kFailover + 3s), granted());
  cluster.world.start(kHolder, {.host_id = holder});
  EXPECT_TRUE(cluster.joins(kHolder, 1min));
  EXPECT_EQ(cluster.resets(), 0);
}

TEST_F(Health, AnUnreadableRecordHidesNoLease) {
  cluster.hide(kHolder, {kC});
  cluster.hide(kRival, {kA});
  const std::string lease = "only-on-a-and-b";
  ASSERT_THAT(cluster.acquire(kHolder, lease), granted());
  cluster.wait(10s);
  cluster.contents(kB).spoil(layout.record(holder));
  EXPECT_EQ(cluster.acquire(kRival, lease, 1min).outcome, Outcome::kTimeout);
}

TEST(RefusedWrites, AreRiddenOutForAsLongAsAStall) {
  for (const char* profile : {"default", "fast", "patient"}) {
    const Timers timers = *Timers::profile(profile);
    for (const Cut cut : {Cut::kErrors, Cut::kErrorsThatLand, Cut::kLoseReplies}) {
      for (int tenths = 0; tenths < 10; ++tenths) {
        Stage cluster({.timers = timers, .hostility = kHostile});
        cluster.wait(2 * timers.fence);
        cluster.wait_for_renewal(kHolder);
        cluster.wait((tenths + 1) * timers.renew / 10 - 30ms);
        cluster.cut({kHolder}, {kA, kB, kC}, cut, stall_ridden_out(timers));
        cluster.wait(2 * timers.fence);
        EXPECT_EQ(cluster.resets(), 0) << profile << " " << static_cast<int>(cut) << " " << tenths;
      }
    }
  }
}

TEST(Repair, AnUnreadableSectorRefusesOnlyADiskThatMayBeSomebodyElses) {
  Stage cluster;
  const SectorNo sector = cluster.layout().record(cluster.unused_id());
  Storage old = cluster.contents(kC);
  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.contents(kC).spoil(sector);
  cluster.wait(5s);
  EXPECT_FALSE(cluster.repair(kRival, kC));

  cluster.swap_disk(kC, cluster.world.blank_disk());
  cluster.wait(5s);
  ASSERT_TRUE(cluster.repair(kRival, kC));
  cluster.wait(3min);

  old.spoil(sector);
  cluster.swap_disk(kC, std::move(old));
  cluster.wait(5s);
  ASSERT_TRUE(cluster.repair(kRival, kC));
  cluster.wait(3min);
  EXPECT_EQ(cluster.state_of(kC, kHolder), DiskState::kOk);
}

}  // namespace
}  // namespace tenure::sim
