// What `tenure lost` lists, and for how long.

#include "sim/stories/lost_stage.h"
#include "sim/stories/repeated_epochs.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

TEST(LostLeases, OnlyWhatADeadHostHeldAloneIsListed) {
  LostStage cluster;
  const Generation generation = cluster.acquire(kHolder, "held").generation;
  for (const char* lease : {"released", "crashed", "offered"})
    cluster.run_guest(kHolder, lease, "x");
  cluster.await(cluster.ask(kHolder, {.lease = "shared", .shared = true}));
  cluster.release(kHolder, "released");
  cluster.clients(kHolder).crash_holder("crashed");
  cluster.clients(kHolder).offer("offered", [](auto) {});
  cluster.wait(100ms);
  const HostId id = *cluster.id_of(kHolder);
  cluster.kill_host(kHolder);
  cluster.wait(30s);
  EXPECT_THAT(cluster.names(kRival), IsEmpty());
  cluster.wait(9s);
  const LostLease expected{.name = "held",
                           .generation = generation,
                           .host_id = id,
                           .host_name = cluster.world.boots(kHolder).back().options().name,
                           .estate = id,
                           .image_disks = {judge::image_disk("held", 3)},
                           .hosts_lost = 1};
  EXPECT_THAT(cluster.list(kRival), ElementsAre(expected));
}

TEST(LostLeases, TheyOutlastManyHoldersOfTheIdAndAPowerLoss) {
  LostStage cluster;
  const HostId id = *cluster.id_of(kHolder);
  Names expected;
  for (int life = 0; life < 6; ++life) {
    if (life != 2)
      cluster.run_guest(kHolder, expected.emplace_back(fmt::format("vm-{}", life)), "x");
    cluster.reboot(kHolder, {.host_id = id});
    ASSERT_TRUE(cluster.joins(kHolder));
    EXPECT_EQ(cluster.names(kRival), expected);
  }
  cluster.run_guest(kRival, expected.emplace_back("vm-9"), "x");
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  ASSERT_TRUE(cluster.start_all());
  cluster.wait(kFailover);
  EXPECT_EQ(cluster.names(kWitness), expected);
  EXPECT_EQ(cluster.body(kWitness, "vm-0"), "x");
}

TEST(LostLeases, AllThatAHostMayHoldIsListed) {
  LostStage cluster;
  for (size_t i = 0; i < kMaxLeasesPerHost; ++i) cluster.ask(kHolder, fmt::format("{:x<64}", i));
  cluster.wait(3s);
  cluster.bury(kHolder);
  EXPECT_THAT(cluster.list(kRival), SizeIs(kMaxLeasesPerHost));
}

TEST(LostLeases, AnHeirGetsTheRoomOfThoseThatWereGrantedAgain) {
  LostStage cluster;
  const HostId id = *cluster.id_of(kHolder);
  const auto take = [&](HostNumber host, const char* kind) {
    for (int i = 0; i < 3000; ++i) cluster.ask(host, fmt::format("{}-{}", kind, i), 1min);
    cluster.wait(5s);
  };
  take(kHolder, "old");
  cluster.reboot(kHolder, {.host_id = id});
  ASSERT_TRUE(cluster.joins(kHolder));
  cluster.wait(5s);
  take(kHolder, "new");
  take(kRival, "old");
  cluster.wait(1min);
  cluster.bury(kHolder);
  const LostList list = cluster.try_list(kWitness).value();
  EXPECT_EQ(list.unlisted, 0);
  ASSERT_THAT(list.leases, SizeIs(3000));
  EXPECT_EQ(list.leases.back().name, "new-999");
}

TEST(LostLeases, AnExclusiveGrantEndsTheListingForGood) {
  LostStage cluster({.hosts = 4});
  for (const char* lease : {"died", "forgotten", "left", "released", "together"})
    cluster.run_guest(kHolder, lease, "x");
  cluster.bury(kHolder);
  EXPECT_TRUE(cluster.finish<void>(cluster.start<void>(
      kRival, [](LostCalls& calls, auto done) { calls.forget("forgotten", done); })));
  cluster.await(cluster.ask(kRival, {.lease = "released", .hold = 0s}));
  cluster.clients(kRival).acquire_all(
      {{.lease = "other", .hold = 0s}, {.lease = "together", .hold = 0s}});
  cluster.acquire(3, "left");
  cluster.world.boot(3)->stop();
  const Generation old = cluster.list(kWitness).at(0).generation;
  cluster.ask(kRival, "died");
  cluster.upon(kRival, {Moment::kGrant, 1}, [&] { cluster.kill_host(kRival); });
  EXPECT_THAT(cluster.names(kWitness), IsEmpty());
  cluster.wait(kFailover);
  ASSERT_TRUE(cluster.start_all());
  // Only the grant whose host died with it is lost.
  const std::vector<LostLease> lost = cluster.list(kHolder);
  ASSERT_THAT(lost, SizeIs(1));
  EXPECT_EQ(lost[0].name, "died");
  EXPECT_GT(lost[0].generation, old);
}

// T232.
TEST(LostLeases, AShareLeavesItListed) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  cluster.bury(kHolder);
  ASSERT_THAT(cluster.await(cluster.ask(kRival, {.lease = "vm", .wait = 1min, .shared = true})),
              granted());
  EXPECT_EQ(cluster.body(kWitness, "vm"), "x");
}

TEST(LostLeases, ACallForAllOrNoneLeavesThemListedUntilItHasAll) {
  LostStage cluster({.hosts = 4});
  cluster.acquire(kHolder, "plain");
  cluster.run_guest(kHolder, "vm", "x");
  cluster.acquire(kWitness, "z");
  cluster.wait(1s);
  cluster.bury(kHolder);
  const std::vector<LostLease> before = cluster.list(kWitness);
  ASSERT_THAT(before, SizeIs(2));
  const auto ask = [&](HostNumber host, Duration wait) {
    cluster.clients(host).acquire_all({{.lease = "plain", .wait = wait},
                                       {.lease = "vm", .wait = wait},
                                       {.lease = "z", .wait = wait}});
    cluster.wait(10s);
  };
  ask(kRival, 5s);
  EXPECT_EQ(cluster.list(kWitness), before);
  ask(kRival, 1min);
  cluster.bury(kRival);
  EXPECT_EQ(cluster.list(kWitness), before);

  cluster.release(kWitness, "z");
  ask(3, 1min);
  EXPECT_THAT(cluster.names(kWitness), IsEmpty());
  cluster.bury(3);
  EXPECT_THAT(cluster.names(kWitness), ElementsAre("plain", "vm", "z"));
}

TEST(LostLeases, ARequestWhoseWaitEndsAsItWritesTheReceiptIsGranted) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  cluster.bury(kHolder);
  cluster.await(cluster.ask(kWitness, {.lease = "vm", .wait = 1min, .hold = 1s, .shared = true}));
  cluster.fail_sectors({kRival}, {kB, kC},
                       cluster.full_layout(kRival).will(cluster.list(kRival).at(0).estate), 6s);
  EXPECT_THAT(cluster.acquire(kRival, "vm", 4s), granted());
}

TEST(LostLeases, ACallForAllOrNoneSitsOutAShortStallOfItsReceipts) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  cluster.bury(kHolder);
  cluster.stall_receipts(kRival, 7s, [&] {
    cluster.clients(kRival).acquire_all({{.lease = "other"}, {.lease = "vm"}});
  });
  EXPECT_TRUE(cluster.holder_of("vm", kWitness));
}

// The last version of the host's will reaches only A, which either the taker or the reader lacks.
void die_in_a_write(LostStage& cluster, HostNumber lacks_a, const Step& change) {
  cluster.wait(1min);
  cluster.lose_sight(lacks_a, kA);
  const Range heads = cluster.full_layout(kHolder).will_heads(*cluster.id_of(kHolder));
  for (const DiskNumber disk : {kB, kC}) cluster.contents(disk).refuse_writes(heads);
  change();
  cluster.wait(1s);
  cluster.bury(kHolder);
  ASSERT_THAT(cluster.await(cluster.ask(kRival, {.lease = "vm", .wait = 1min, .election = true})),
              granted());
  EXPECT_THAT(cluster.names(kWitness), IsEmpty());
}

TEST(LostLeases, AListingThatItsHostDiedWritingDoesNotOutlastTheNextGrant) {
  LostStage cluster;
  die_in_a_write(cluster, kRival, [&] { cluster.acquire(kHolder, "vm"); });
}

TEST(LostLeases, AReleaseThatItsHostDiedWritingDoesNotOutlastTheNextGrant) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  die_in_a_write(cluster, kWitness, [&] { cluster.clients(kHolder).release("vm"); });
}

TEST(LostLeases, NobodyIsGrantedALeaseThatItsHoldersWillStillLists) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  const Range heads = cluster.full_layout(kHolder).will_heads(*cluster.id_of(kHolder));
  cluster.fail_sectors({kHolder}, {kA, kB, kC}, heads, kForGood);
  EXPECT_FALSE(cluster.release(kHolder, "vm", 5s));
  EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
}

TEST(LostLeases, AGuestThatStopsBecauseItsHostIsCutOffIsListed) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  cluster.hide(kHolder, {kA, kB});
  cluster.wait(15s);
  cluster.clients(kHolder).crash_holder("vm");
  cluster.wait(1min);
  EXPECT_THAT(cluster.names(kRival), ElementsAre("vm"));
}

// X61.
TEST(LostLeases, AVersionThatOnlyARestoredDiskHadHidesNoneBeforeIt) {
  LostStage cluster;
  for (const char* lease : {"other", "vm"}) cluster.run_guest(kHolder, lease, "x");
  cluster.wait(1min);
  const Storage old = cluster.contents(kB);
  cluster.hide(kHolder, {kA, kC});
  cluster.start_define(kHolder, "other", "y");
  cluster.kill_daemon(kWitness, 10ms);  // Its successor sweeps.
  cluster.wait(20s);
  cluster.kill_host(kHolder);
  cluster.swap_disk(kB, old);
  cluster.wait(2min);
  EXPECT_EQ(cluster.body(kRival, "vm"), "x");
}

// R952.
TEST(LostLeases, AVersionThatOnlyADeadDiskHadHoldsUpNoGrant) {
  LostStage cluster;
  for (const char* lease : {"other", "vm"}) cluster.run_guest(kHolder, lease, "x");
  cluster.wait(1min);
  cluster.hide(kHolder, {kA, kC});
  cluster.start_define(kHolder, "other", "y");
  cluster.kill_daemon(kWitness, 10ms);  // Its successor sweeps.
  cluster.wait(20s);
  cluster.kill_host(kHolder);
  cluster.kill_disk(kB);
  cluster.wait(2min);
  EXPECT_THAT(cluster.names(kRival), ElementsAre("other", "vm"));
  EXPECT_THAT(cluster.await(cluster.ask(kRival, {.lease = "vm", .wait = 10s, .election = true})),
              granted());
}

// The index has reached B and C, and its head only B. C forgets, and B does so much later.
class IndexThatTwoDisksForgot : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(WithTheLastAwayAtTheVerdict, IndexThatTwoDisksForgot, testing::Bool());

TEST_P(IndexThatTwoDisksForgot, HidesNoVersionBeforeIt) {
  LostStage cluster;
  for (const char* lease : {"other", "vm"}) cluster.run_guest(kHolder, lease, "x");
  cluster.wait(1min);
  const Layout layout = cluster.full_layout(kHolder);
  const Storage old_b = cluster.contents(kB);
  const Storage old_c = cluster.contents(kC);
  cluster.fail_sectors({kHolder}, {kA}, layout.wills(), 1h);
  cluster.fail_sectors({kHolder}, {kC}, layout.will_heads(*cluster.id_of(kHolder)), 1h);
  cluster.start_define(kHolder, "other", "y");
  cluster.wait(10s);
  cluster.fail_sectors({kHolder}, {kC}, layout.wills(), 1h);
  cluster.swap_disk(kC, old_c);
  cluster.wait(3min);
  cluster.kill_host(kHolder);
  cluster.swap_disk(kB, old_b, GetParam() ? 2min : 10ms);
  cluster.wait(4min);
  EXPECT_EQ(cluster.body(kRival, "vm"), "x");
}

// Only disks A and B have had the dead host's will and the receipt for "taken", and B forgets both.
class LostOnTwoDisks : public testing::TestWithParam<bool> {
 protected:
  void forget_what_followed(bool the_will) {
    cluster_.wait(1min);
    cluster_.hide(kHolder, {kC});
    cluster_.lose_sight(kRival, kC);
    Storage old = cluster_.contents(kB);
    for (const char* lease : {"lost", "taken"}) cluster_.run_guest(kHolder, lease, "x");
    cluster_.bury(kHolder);
    if (!the_will) old = cluster_.contents(kB);
    ASSERT_THAT(cluster_.await(cluster_.ask(
                    kRival, {.lease = "taken", .wait = 1min, .hold = 0s, .election = true})),
                granted());
    cluster_.wait(1min);
    cluster_.swap_disk(kB, old);
  }

  LostStage cluster_{{.hosts = 4}};
};
INSTANTIATE_TEST_SUITE_P(TheWillToo, LostOnTwoDisks, testing::Bool());

TEST_P(LostOnTwoDisks, ARestoredDiskCatchesUp) {
  forget_what_followed(GetParam());
  cluster_.wait(2min);
  cluster_.kill_disk(kA);
  cluster_.wait(10s);
  EXPECT_THAT(cluster_.names(kWitness), ElementsAre("lost"));
  EXPECT_EQ(cluster_.body(kWitness, "lost"), "x");
}

TEST_P(LostOnTwoDisks, AHostThatLacksTheOtherWaitsForTheSweep) {
  forget_what_followed(GetParam());
  const Range wills = cluster_.full_layout(kWitness).wills();
  cluster_.fail_sectors({kRival, kWitness, 3}, {kB, kC}, wills, 3min);
  cluster_.wait(2min);
  cluster_.lose_sight(kWitness, kA);
  EXPECT_FALSE(cluster_.try_list(kWitness));
  cluster_.wait(4min);
  EXPECT_THAT(cluster_.names(kWitness), ElementsAre("lost"));
}

TEST(LostLeases, AGrantWaitsForTheSweepSoThatItsHostMayDie) {
  LostStage cluster;
  cluster.hold_up_a_sweep();
  const Ask ask{.lease = image_on(kB), .wait = 4min, .hold = 0s};
  ASSERT_THAT(cluster.await(cluster.ask(kRival, ask)), granted());
  cluster.wait(1s);
  cluster.kill_host(kRival);
  cluster.wait(10min);
  EXPECT_THAT(cluster.names(kWitness), IsEmpty());
}

TEST(LostLeases, AHostThatBootsWithAPathDownWaitsNoFenceTimeToReadWills) {
  LostStage cluster;
  cluster.run_guest(kHolder, image_on(kB), "x");
  cluster.bury(kHolder);
  cluster.lose_sight(kRival, kA);
  cluster.reboot(kRival);
  ASSERT_TRUE(cluster.joins(kRival, 20s));
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 8s), granted());
  EXPECT_THAT(cluster.names(kWitness), IsEmpty());
}

class LostAndOutranked : public RepeatedEpochs {
 protected:
  LostAndOutranked() : RepeatedEpochs(1) {}

  size_t count_lost() {
    std::optional<size_t> count;
    list_lost(cluster.world, *cluster.world.boot(kWitness),
              [&](const Answered<LostList>& list) { count = list.value().leases.size(); });
    cluster.wait(30s);
    return count.value();
  }
};

TEST_F(LostAndOutranked, AHostThatOutlivesAVerdictOnItsEpochIsListedOnlyOnceItDies) {
  lose([&] { judge_the_holder(); });
  cluster.world.start(kWitness);
  cluster.wait(3min);
  EXPECT_EQ(count_lost(), 0);
  ASSERT_THAT(cluster.acquire(kRival, image_on(kB), 1min), granted());
  cluster.wait(1s);
  cluster.kill_host(kRival);
  cluster.wait(2min);
  EXPECT_EQ(count_lost(), 2);
}

// S501.
TEST_F(LostAndOutranked, ItsGuestsAreListedAsRunning) {
  lose([&] { judge_the_holder(); });
  cluster.world.start(kWitness);
  cluster.wait(3min);
  ASSERT_THAT(cluster.acquire(kRival, "guest", 1min), granted());
  cluster.clients(kRival).call_lost<void>(
      [](LostCalls& calls, auto done) { calls.define("guest", 0, {}, done); },
      [](const Answered<>& defined) { EXPECT_TRUE(defined); });
  cluster.wait(1s);
  std::optional<Answered<LostList>> list;
  cluster.clients(kWitness).call_lost<LostList>(
      [](LostCalls& calls, auto done) { calls.list({.scope = LostQuery::Scope::kGuests}, done); },
      [&](const Answered<LostList>& found) { list = found; });
  ASSERT_TRUE(cluster.world.run_until([&] { return list.has_value(); }, 1min));
  EXPECT_THAT(list->value().leases,
              ElementsAre(testing::Field(&LostLease::state, GuestState::kRunning)));
}

TEST(LostLeases, EveryDiskCanBeReplacedInTurn) {
  LostStage cluster({.hosts = 4});
  for (const char* lease : {"lost", "taken"}) cluster.run_guest(kHolder, lease, "dead host's");
  cluster.run_guest(3, "later", "live host's");
  cluster.bury(kHolder);
  cluster.await(cluster.ask(kRival, {.lease = "taken", .hold = 0s}));
  for (const DiskNumber disk : {kA, kB, kC}) {
    cluster.wait(1min);
    cluster.swap_disk(disk, cluster.world.blank_disk());
    cluster.wait(5s);
    ASSERT_TRUE(cluster.repair(kWitness, disk, true));
    cluster.wait(1min);
    ASSERT_EQ(cluster.state_of(disk, kWitness), DiskState::kOk);
    cluster.end_doubt(disk);
  }
  cluster.bury(3);
  EXPECT_THAT(cluster.names(kWitness), ElementsAre("later", "lost"));
  EXPECT_EQ(cluster.body(kWitness, "lost"), "dead host's");
  EXPECT_EQ(cluster.body(kWitness, "later"), "live host's");
}

TEST(LostLeases, MaintenanceKeepsThemOrRefuses) {
  LostStage cluster;
  for (const char* lease : {"lost", "taken"}) cluster.run_guest(kHolder, lease, "x");
  cluster.bury(kHolder);
  cluster.await(cluster.ask(kRival, {.lease = "taken", .hold = 0s}));
  cluster.run_guest(kRival, "last", "y");
  const auto maintain = [&](MaintenanceOptions options) {
    for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
    Maintainer run(cluster.world, 0, std::move(options));
    run.await();
    EXPECT_TRUE(cluster.start_all());
    return run.result().value();
  };
  ASSERT_TRUE(maintain({.timers = *Timers::profile("fast"), .keep_lost = true}));
  EXPECT_THAT(cluster.names(kWitness), ElementsAre("last", "lost"));
  EXPECT_EQ(cluster.body(kWitness, "last"), "y");
  cluster.await(cluster.ask(kRival, {.lease = "last", .hold = 0s}));
  cluster.wait(1s);
  EXPECT_THAT(maintain({.hosts = 5}).error().reason, HasSubstr("\"lost\" is there"));
  EXPECT_THAT(cluster.names(kWitness), ElementsAre("lost"));
  ASSERT_TRUE(maintain({.hosts = 5, .forget_lost = true}));
  EXPECT_THAT(cluster.names(kWitness), IsEmpty());
  cluster.run_guest(kHolder, "new", "z");
  cluster.bury(kHolder);
  EXPECT_THAT(cluster.names(kWitness), ElementsAre("new"));
}

}  // namespace
}  // namespace tenure::sim
