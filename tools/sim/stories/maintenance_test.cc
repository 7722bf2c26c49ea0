// Changing the timers and the host IDs, and giving a disk a new address.

#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

const Timers kFast = *Timers::profile("fast");
const MaintenanceOptions kChange{.timers = kFast, .hosts = 9};

MaintenanceOptions without(DiskNumber disk) {
  MaintenanceOptions options = kChange;
  options.without.set(disk);
  return options;
}

class Workshop : public Stage {
 public:
  explicit Workshop(Setup setup = {.hostility = kHostile}) : Stage(setup) {
    before = acquire(kHolder, image_on(kC)).generation;
  }

  void kill_all() {
    for (const HostNumber host : world.all_hosts()) kill_host(host);
  }
  bool maintains(MaintenanceOptions options = kChange) {
    return Maintainer(world, kWitness, std::move(options)).await();
  }
  Label label(DiskNumber disk) {
    return decode_headers(*contents(disk).read(Layout::kHeaders.first, 2));
  }
  bool reaches_state(DiskNumber disk, Label::State state) {
    return world.run_until([&] { return label(disk).state == state; }, 5min, 100us);
  }
  Timers timers_of(HostNumber host) {
    return world.boot(host)->daemon().node().vitals().cluster.value().timers;
  }
  bool heals(DiskNumber disk) {
    return world.run_until([&] { return state_of(disk, kHolder) == DiskState::kOk; }, 5min, 1s);
  }

  void expect_changed() {
    ASSERT_TRUE(start_all());
    EXPECT_EQ(timers_of(kRival), kFast);
    EXPECT_EQ(view(kRival).host_ids, 12);
    EXPECT_GT(acquire(kRival, image_on(kC), 5min).generation, before);
  }

  Generation before = 0;
};

TEST(Maintenance, ChangesTheTimersAndAddsIdsAndGenerationsStillRise) {
  Workshop shop;
  shop.kill_all();
  ASSERT_TRUE(shop.maintains());
  shop.world.start(kHolder, {.host_id = 12});
  // The others choose at random, and could take that ID first.
  ASSERT_TRUE(shop.world.run_until([&] { return shop.id_of(kHolder).has_value(); }, 1s));
  shop.expect_changed();
  EXPECT_EQ(shop.id_of(kHolder), 12);
}

TEST(Maintenance, MendsUnreadableSectorsThatNoHostWouldRewrite) {
  Workshop shop;
  const Layout layout = shop.layout();
  shop.contents(kA).spoil(layout.record(shop.unused_id()));
  shop.contents(kB).spoil(layout.doors(1).first);
  shop.kill_all();
  ASSERT_TRUE(shop.maintains());
  for (const DiskNumber disk : {kA, kB}) EXPECT_TRUE(shop.contents(disk).can_read(layout.front()));
  shop.expect_changed();
}

TEST(Maintenance, GoesOnWithOneCopyOfTheHeaderAndMendsTheRest) {
  for (const SectorNo sector :
       {SectorNo{1}, Layout::kHeaders.first, Layout::kHeaders.end() - 1, Layout::kHeaders.end()}) {
    SCOPED_TRACE(sector);
    Workshop shop;
    shop.kill_all();
    shop.contents(kB).spoil(0);
    shop.contents(kB).spoil(sector);
    ASSERT_TRUE(shop.maintains());
    EXPECT_TRUE(shop.contents(kB).can_read(Range::between(0, shop.layout().front().end())));
    shop.expect_changed();
  }
}

TEST(Maintenance, ADiskThatWasLeftOutForBadSectorsIsTakenBack) {
  Workshop shop;
  shop.kill_all();
  ASSERT_TRUE(Maintainer(shop.world, kWitness, {.without = DiskSet().set(kC)}).await());
  shop.contents(kC).spoil(0);
  ASSERT_TRUE(shop.start_all());
  EXPECT_TRUE(shop.repair(kRival, kC, true));
  EXPECT_TRUE(shop.contents(kC).can_read(Layout::kSignpost));
}

TEST(Maintenance, IsRefusedWhileAHostLivesAndClosesNothing) {
  Workshop shop;
  shop.kill_host(kRival);
  shop.kill_host(kWitness);
  shop.when(kWitness, Moment::kWriteSent, [](DiskNumber) { ADD_FAILURE() << "it wrote"; });

  Maintainer run(shop.world, kWitness, kChange);
  ASSERT_FALSE(run.await());
  EXPECT_EQ(run.result()->error().kind, Setback::kBusy);
  EXPECT_THAT(run.result()->error().reason, HasSubstr("host-0.1"));
}

TEST(Maintenance, ReopensForAHostThatWasOnlyRidingOutAStall) {
  Workshop shop;
  shop.kill_host(kRival);
  shop.kill_host(kWitness);
  shop.wait_for_renewal(kHolder);
  shop.cut({kHolder}, {kA, kB, kC}, Cut::kHoldRequests, 30s);

  Maintainer run(shop.world, kWitness, kChange);
  ASSERT_TRUE(shop.reaches_state(kC, Label::State::kClosed));
  EXPECT_FALSE(run.await());

  EXPECT_TRUE(shop.start_all(1min));
  EXPECT_EQ(shop.resets(), 0);
  EXPECT_THAT(shop.acquire(kRival, image_on(kC)), busy());
}

TEST(Maintenance, WaitsUntilAHostThatIsCutOffHasBeenReset) {
  Workshop shop;
  shop.kill_host(kRival);
  shop.kill_host(kWitness);
  shop.wait_for_renewal(kHolder);
  shop.cut({kHolder}, {kA, kB, kC}, Cut::kHoldRequests, 1min);

  ASSERT_TRUE(shop.maintains());
  EXPECT_EQ(shop.resets(), 1);
  shop.expect_changed();
}

TEST(Maintenance, KeepsAHostWaitingUnarmedAndThenItJoinsWithTheNewTimers) {
  Workshop shop;
  shop.kill_all();
  Maintainer run(shop.world, kWitness, kChange);
  ASSERT_TRUE(shop.reaches_state(kC, Label::State::kClosed));

  Boot& early = shop.world.start(kRival);
  EXPECT_THAT(shop.acquire(kRival, "vm", 5s).reason, HasSubstr("closed for maintenance"));
  EXPECT_EQ(early.fence().deadline(), kForever);

  EXPECT_TRUE(run.await());
  shop.expect_changed();
}

class MaintenanceAtEveryStep : public testing::TestWithParam<Point> {};
INSTANTIATE_TEST_SUITE_P(Steps, MaintenanceAtEveryStep, testing::ValuesIn(every_step(12)));

// The host has read the old labels, and wakes when the watch is nearly over.
TEST_P(MaintenanceAtEveryStep, AHostThatWasAboutToJoinNeverRunsWithTheOldTimers) {
  Workshop shop;
  shop.kill_all();
  shop.world.start(kRival);
  shop.freeze_at(kRival, GetParam(), 58s);

  Maintainer run(shop.world, kWitness, kChange);
  ASSERT_TRUE(run.await());
  shop.wait(1min);
  EXPECT_TRUE(!shop.id_of(kRival) || shop.timers_of(kRival) == kFast);
}

void expect_a_second_run_to_finish(Workshop& shop) {
  // If it got far enough, a host joins, and its grant must count too.
  shop.world.start(kHolder);
  if (shop.joins(kHolder, 1min)) shop.before = shop.acquire(kHolder, image_on(kC), 5min).generation;
  shop.kill_all();

  ASSERT_TRUE(shop.maintains());
  shop.expect_changed();
}

TEST_P(MaintenanceAtEveryStep, CanBeKilledAndRunAgain) {
  Workshop shop;
  shop.kill_all();
  Maintainer first(shop.world, kWitness, {.hosts = 2});
  shop.upon(kWitness, GetParam(), [&] { first.kill(); });
  expect_a_second_run_to_finish(shop);
}

void expect_the_sleeper_to_cost_one_disk_at_most(Workshop& shop) {
  ASSERT_TRUE(shop.maintains());
  shop.expect_changed();

  shop.wait(6min);
  EXPECT_EQ(shop.resets(), 0);
  shop.reboot(kHolder);
  EXPECT_THAT(shop.acquire(kHolder, image_on(kA), 5min), granted());
  const std::optional<Holder> holder = shop.acquire(kHolder, image_on(kC), 5s).holder;
  ASSERT_TRUE(holder);

  // A third run mends whatever the first one's late write did.
  shop.before = holder->generation;
  shop.kill_all();
  ASSERT_TRUE(shop.maintains({}));
  shop.expect_changed();
}

TEST_P(MaintenanceAtEveryStep, ARunThatWakesAfterAnotherCostsOneDiskAtMost) {
  Workshop shop;
  shop.kill_all();
  Maintainer first(shop.world, kWitness, {.hosts = 2});
  shop.upon(kWitness, GetParam(), [&] { first.process().freeze(5min); });
  expect_the_sleeper_to_cost_one_disk_at_most(shop);
}

// The steps above end among the probes of the first drain check.
TEST(Maintenance, CanBeKilledOrFrozenAfterAnyOtherWrite) {
  for (const bool frozen : {false, true}) {
    uint32_t nth = 1;
    for (; !HasFailure(); ++nth) {
      SCOPED_TRACE(fmt::format("frozen: {}, write {}", frozen, nth));
      Workshop shop;
      shop.kill_all();
      shop.wait(5s);
      Maintainer first(shop.world, kWitness, {.hosts = 2});
      const auto freeze = [&](DiskNumber) { first.process().freeze(5min); };
      const auto stop = [&] {
        frozen ? shop.when(kWitness, Moment::kWriteSent, freeze) : first.kill();
      };
      first.upon_write(nth, stop, [](DiskNumber) { return Layout::scratch(); });
      shop.world.run_until([&] { return !first.process().running(); }, 5min);
      if (first.result()) break;
      (frozen ? expect_the_sleeper_to_cost_one_disk_at_most : expect_a_second_run_to_finish)(shop);
    }
    EXPECT_GT(nth, 20);
  }
}

TEST(Maintenance, ADiskThatIsLeftOutMustDrainAndBeRepairedBeforeItsImagesMove) {
  Workshop shop;
  shop.stall({kC}, 10min);
  shop.wait(5s);
  shop.kill_all();
  EXPECT_FALSE(shop.maintains());
  ASSERT_TRUE(shop.maintains(without(kC)));
  // The duty outlasts a second maintenance, and a new holder of the ID that carries it.
  ASSERT_TRUE(shop.maintains(without(kC)));
  shop.world.start(kHolder, {.host_id = 1});
  ASSERT_TRUE(shop.joins(kHolder));
  ASSERT_TRUE(shop.start_all());

  EXPECT_THAT(shop.acquire(kRival, image_on(kA)), granted());
  const Story::Call& waiting = shop.ask(kRival, image_on(kC), 1h);
  shop.wait(10min);
  EXPECT_FALSE(waiting.result);
  EXPECT_THAT(shop.view(kRival).disks[kC].detail, HasSubstr("tenure disk repair 2"));

  ASSERT_TRUE(shop.repair(kHolder, kC, true));
  EXPECT_GT(shop.await(waiting).generation, shop.before);
  EXPECT_TRUE(shop.heals(kC));
}

TEST(Maintenance, ADiskRestoredFromBeforeNeverVotesUntilItIsRepaired) {
  Workshop shop;
  const Storage copy = shop.contents(kB);
  shop.kill_all();
  ASSERT_TRUE(shop.maintains());
  shop.expect_changed();

  // A write of that grant's that was still under way would land on the copy.
  shop.wait(1s);
  shop.swap_disk(kB, copy);
  shop.reboot(kWitness);
  ASSERT_TRUE(shop.joins(kWitness));
  EXPECT_EQ(shop.timers_of(kWitness), kFast);
  EXPECT_EQ(shop.state_of(kB, kWitness), DiskState::kForeign);
  EXPECT_TRUE(shop.contents(kB).same_contents(copy));

  ASSERT_TRUE(shop.repair(kWitness, kB));
  EXPECT_TRUE(shop.heals(kB));
}

TEST(Maintenance, NoHostJoinsAnOldMajorityWhileItCanSeeTheNewDisk) {
  Workshop shop;
  const std::array copies{shop.contents(kA), shop.contents(kB)};
  shop.kill_all();
  ASSERT_TRUE(shop.maintains());
  shop.expect_changed();
  shop.before = shop.holder_of(image_on(kC), kRival)->generation;
  shop.kill_all();
  for (const DiskNumber disk : {kA, kB}) shop.swap_disk(disk, copies[disk]);
  shop.wait(1s);

  Boot& boot = shop.world.start(kHolder);
  EXPECT_FALSE(shop.joins(kHolder));
  EXPECT_THAT(boot.daemon().fatal_error(), HasSubstr("run `tenure maintain` again"));
  shop.kill_all();
  EXPECT_FALSE(shop.maintains(without(kA)));
  ASSERT_TRUE(shop.maintains());
  shop.expect_changed();
}

TEST(Maintenance, ExceedsAGenerationThatOnlyDisksRestoredFromBeforeHad) {
  Workshop shop;
  const std::array copies{shop.contents(kA), shop.contents(kB)};
  shop.kill_all();
  ASSERT_TRUE(shop.maintains());
  ASSERT_TRUE(shop.start_all());
  shop.cut(shop.world.all_hosts(), {kC}, Cut::kLoseRequests, 11min);
  shop.wait(10min);
  shop.before = shop.acquire(kHolder, "last", 1min).generation;
  shop.kill_all();
  shop.wait(2min);
  for (const DiskNumber disk : {kA, kB}) shop.swap_disk(disk, copies[disk]);
  shop.wait(1s);

  ASSERT_TRUE(shop.maintains());
  ASSERT_TRUE(shop.start_all());
  EXPECT_GT(shop.acquire(kRival, "last", 1min).generation, shop.before);
}

TEST(Maintenance, MendsABadDoorAndGetsPastALostRecord) {
  Workshop shop({.disks = 1});
  shop.before = shop.acquire(kHolder, "last").generation;
  const SectorNo record = shop.layout().record(*shop.id_of(kHolder));
  shop.kill_all();
  shop.wait(5s);
  shop.corrupt(kA, record);
  for (HostId id = 1; id <= shop.layout().host_ids; ++id)
    shop.corrupt(kA, shop.layout().door(id, 0));

  Maintainer run(shop.world, kWitness, {});
  ASSERT_TRUE(run.await());
  EXPECT_EQ((*run.result())->bad_sectors, shop.layout().host_ids + 1);
  EXPECT_GT((*run.result())->cluster.floor, shop.before);
  EXPECT_TRUE(shop.start_all(10s));
}

TEST(Maintenance, BelievesNoSectorFromBefore) {
  Workshop shop;
  const SectorNo record = shop.layout().record(*shop.id_of(kHolder));
  const Buffer late = shop.contents(kA).read(record, 1);
  shop.kill_all();
  ASSERT_TRUE(shop.maintains({}));
  shop.contents(kA).write(record, *late);

  ASSERT_TRUE(shop.start_all());
  EXPECT_THAT(shop.acquire(kRival, image_on(kC)), granted());
}

// The disks are closed a second before its wait ends, too late for its usual look at the labels.
TEST(Maintenance, IsJoinedByNoHostThatLastReadTheLabelsBeforeIt) {
  Workshop shop;
  shop.kill_all();
  shop.world.start(kRival);
  shop.wait(kDefaultTimers.fence - 7s);
  Maintainer run(shop.world, kWitness, kChange);
  EXPECT_FALSE(shop.joins(kRival, 40s));
  EXPECT_TRUE(run.await());
}

TEST(Maintenance, TellsDamageNearTheStartOfADiskFromOtherData) {
  Workshop shop;
  shop.kill_all();
  for (const SectorNo sector : {0, 2, 3, 4, 5, 8, 128}) shop.corrupt(kA, sector);
  shop.corrupt(kB, 1);
  Bytes noise(kSectorBytes);
  for (uint8_t& byte : noise) byte = shop.world.context().random.below(256);
  shop.contents(kC).write(64, noise);
  EXPECT_TRUE(shop.maintains());

  noise.front() ^= 1;
  shop.contents(kC).write(65, noise);
  EXPECT_FALSE(shop.maintains()) << "that could be a cipher's data";
}

TEST(Maintenance, ChangesNothingIfADiskIsTooSmall) {
  Workshop shop;
  shop.kill_all();
  shop.wait(5s);
  const Storage copy = shop.contents(kA);
  EXPECT_FALSE(shop.maintains({.hosts = 500}));
  EXPECT_TRUE(shop.contents(kA).same_contents(copy));
}

// Disk C gets a new address, and one host keeps the old one.
struct Replacement : testing::Test {
  Replacement() {
    shop.wait(2min);
    shop.world.array(kC).divert(kForgotten, shop.contents(kC));
    shop.swap_disk(kC, shop.world.blank_disk());
    shop.wait(5s);
  }

  static constexpr HostNumber kForgotten = kWitness;
  Workshop shop;
};

TEST_F(Replacement, WritesToTheNewDiskCountOnlyOnceEveryHostHasHeardOfIt) {
  shop.freeze(kForgotten, Part::kWholeHost, 9s);
  ASSERT_TRUE(shop.repair(kRival, kC, true));
  shop.hide(kHolder, {kA}, 25s);

  // The forgotten host could read disk A and the old disk, and find the lease still held.
  EXPECT_FALSE(shop.release(kHolder, image_on(kC), 3s));
  shop.wait(4s);
  shop.view(kForgotten);
  EXPECT_TRUE(shop.release(kHolder, image_on(kC), 5s));
}

TEST(NewAddress, IsRefusedByAHostThatTrustsItsDisksBlind) {
  Stage cluster;
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.swap_disk(kB, cluster.world.blank_disk());
  ASSERT_TRUE(cluster.start_all());
  const Result<> repaired = cluster.repair(kWitness, kB);
  ASSERT_FALSE(repaired);
  EXPECT_THAT(repaired.error(), HasSubstr("an earlier holder"));
}

// Only ID 1's full filter tells of them.
TEST(NewAddress, IsRefusedWhileTheHoldersBeforeAMaintenanceMayWriteToTheOldArray) {
  Workshop shop;
  shop.stall({kC}, 1min);
  shop.kill_all();
  ASSERT_TRUE(shop.maintains(without(kC)));
  shop.swap_disk(kC, shop.world.blank_disk());
  ASSERT_TRUE(shop.start_all());
  shop.wait(2min);

  const Result<> repaired = shop.repair(kRival, kC);
  ASSERT_FALSE(repaired);
  EXPECT_THAT(repaired.error(), HasSubstr("add --vacated"));
  EXPECT_TRUE(shop.repair(kRival, kC, true));
}

// L21: it may be a backup, on another array.
TEST(NewAddress, IsRefusedThoughItsLunHasOnlyMissedAMaintenance) {
  Workshop shop;
  const Storage backup = shop.contents(kC);
  shop.kill_all();
  ASSERT_TRUE(shop.maintains({}));
  ASSERT_TRUE(shop.start_all());
  ASSERT_THAT(shop.acquire(kHolder, image_on(kC), 2min), granted());
  shop.swap_disk(kC, backup);
  shop.world.array(kC).relink();
  shop.wait(2min);

  const Result<> repaired = shop.repair(kRival, kC);
  ASSERT_FALSE(repaired);
  EXPECT_THAT(repaired.error(), HasSubstr("add --vacated"));
  EXPECT_TRUE(shop.repair(kRival, kC, true));
}

TEST(Admission, DoesNotWaitForTheResetOfAHostThatReachesOneDisk) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    Workshop shop({.seed = seed});
    shop.wait(2min);
    shop.wait_for_renewal(kRival);
    shop.hide(kHolder, {kB, kC});
    shop.hide(kRival, {kA});
    shop.swap_disk(kB, shop.world.blank_disk());
    shop.wait(15s);
    ASSERT_TRUE(shop.repair(kWitness, kB));

    // The rival can renew only once writes to the new disk count.
    EXPECT_THAT(shop.acquire(kRival, image_on(kC), 5min), granted()) << seed;
  }
}

TEST_F(Replacement, TheOldDiskIsNeverUsedAgain) {
  ASSERT_TRUE(shop.repair(kRival, kC, true));
  EXPECT_THAT(shop.view(kForgotten).disks[kC].detail, HasSubstr("has been replaced"));
  EXPECT_TRUE(shop.heals(kC));

  shop.reboot(kForgotten);
  ASSERT_TRUE(shop.joins(kForgotten));
  shop.hide(kForgotten, {kB}, 10s);
  EXPECT_THAT(shop.acquire(kForgotten, "other", 5s), testing::Not(granted()));
}

TEST_F(Replacement, AClaimThatBeganBeforeCannotWinOnTheOldDisk) {
  shop.reboot(kForgotten);
  shop.freeze_at(kForgotten, {Moment::kArm, 1}, 8s);
  shop.hide(kForgotten, {kB});
  ASSERT_TRUE(shop.repair(kRival, kC, true));
  EXPECT_FALSE(shop.joins(kForgotten));
}

// A host that was frozen looks at the marks as it wakes. This one runs on, and has no such reason.
TEST_F(Replacement, AClaimThatWasHeldUpMeanwhileCannotWinOnTheOldDisk) {
  shop.reboot(kForgotten);
  const Layout layout = shop.layout();
  const Range nonces = Range::between(layout.nonce(1), layout.nonce(layout.host_ids) + 1);
  shop.upon(kForgotten, {Moment::kArm, 1}, [&] { shop.hold_up(kForgotten, nonces); });
  ASSERT_TRUE(shop.repair(kRival, kC, true));
  shop.hide(kForgotten, {kB});
  shop.let_go(kForgotten);
  EXPECT_FALSE(shop.joins(kForgotten));
}

}  // namespace
}  // namespace tenure::sim
