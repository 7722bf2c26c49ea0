// What may happen during a replacement, and to the addresses and the old disk after it.

#include "protocol/layout/address_book.h"
#include "sim/stories/replace_stage.h"
#include "sim/stories/resize_stage.h"

namespace tenure::sim {
namespace {

using testing::AllOf;

constexpr HostNumber kLeader = Replacing::kLeader;

void await_the_format(Replacing& cluster, DiskNumber disk) {
  ASSERT_TRUE(cluster.world.run_until([&] { return !cluster.contents(disk).blank(); }, 2min, 1ms));
}

// K713.
TEST(Plan, TakesNoNewLeaseOnTheOldArray) {
  Replacing cluster;
  cluster.begin(kA, cluster.plug_in(kA), /*vacated=*/false);
  await_the_format(cluster, kA);
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kA)).reason, HasSubstr("disk 0 is being replaced"));
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kB), 10s), granted());
  EXPECT_EQ(cluster.await_outcome(), "done");
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kA), 10s), granted());
}

TEST(Plan, EndsForAnUnmappedLeaseThatCameAsTheNewDiskWasWritten) {
  Replacing cluster;
  cluster.begin(kA, cluster.plug_in(kA), /*vacated=*/false);
  await_the_format(cluster, kA);
  ASSERT_THAT(cluster.await(cluster.ask(kHolder, {.lease = "vm", .names_disk = false})), granted());
  EXPECT_THAT(cluster.await_outcome(), AllOf(HasSubstr("\"vm\""), HasSubstr("votes again")));
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kA), 10s), granted());
}

// Its host dies, and no other reaches the new disk.
std::string strand_a_plan(Replacing& cluster, const std::function<bool()>& when,
                          bool vacated = true) {
  const std::string address = cluster.plug_in(kA);
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.mislead(host, address);
  cluster.begin(kA, address, vacated);
  EXPECT_TRUE(cluster.world.run_until(when, 1min, 1ms));
  cluster.wait(200ms);
  cluster.kill_host(kLeader);
  cluster.wait(2min);
  return address;
}

// K714.
TEST(Plan, ShowsInStatusUntilTheOperatorEndsItInItsFirstRound) {
  Replacing cluster;
  const std::string address =
      strand_a_plan(cluster, [&] { return cluster.step_of(kLeader).is_taken(); });
  ASSERT_EQ(cluster.step_of(kRival).vote(kA), Vote::kVoting);
  EXPECT_THAT(cluster.view(kWitness).disks[kA].progress,
              HasSubstr("to be replaced with " + address));
  ASSERT_TRUE(cluster.add_disk(kRival, kA));
  EXPECT_EQ(cluster.view(kWitness).disks[kA].progress, "");
  cluster.world.context().wrong_luns.clear();
  cluster.wait(3min);
  EXPECT_TRUE(cluster.contents(kA).blank());
}

// The plan is only on a disk that is down as the operator gives the command.
TEST(Plan, ThatNoHostHasSeenEndsToo) {
  Replacing cluster;
  strand_a_plan(cluster, [&] { return cluster.step_of(kLeader).is_taken(); });
  const Range plan = AddressBook::kPlan;
  const Bytes planned = *cluster.contents(kB).read(plan.first, 1);
  for (Storage* disk : {&cluster.old(kA), &cluster.contents(kB), &cluster.contents(kC)})
    disk->write(plan.first, Bytes(kSectorBytes));
  ASSERT_TRUE(cluster.add_disk(kRival, kA));
  cluster.contents(kB).write(plan.first, planned);
  cluster.world.context().wrong_luns.clear();
  cluster.wait(3min);
  EXPECT_TRUE(cluster.contents(kA).blank());
}

TEST(Plan, CanBeEndedWhileTheNewDiskIsWritten) {
  Replacing cluster;
  cluster.begin(kA, cluster.plug_in(kA));
  await_the_format(cluster, kA);
  const Result<> added = cluster.add_disk(kRival, kA);
  EXPECT_TRUE(added) << added.error();
  EXPECT_THAT(cluster.await_outcome(), HasSubstr("has ended the replacement"));
  cluster.wait(3min);
  const DiskStatus status = cluster.view(kWitness).disks[kA];
  EXPECT_EQ(status.address, "disk-0/0");
  EXPECT_EQ(status.vote, Vote::kVoting);
}

TEST(Plan, CanBeEndedThoughTheOldDiskIsDown) {
  Replacing cluster;
  strand_a_plan(cluster, [&] { return cluster.step_of(kLeader).out[kA]; }, /*vacated=*/false);
  cluster.crash_disk(kA, 1ms, 2min);
  cluster.wait(10s);
  EXPECT_THAT(cluster.add_disk(kRival, kA).error(), HasSubstr("the replacement has ended"));
  cluster.world.context().wrong_luns.clear();
  cluster.wait(5min);
  EXPECT_TRUE(cluster.contents(kA).blank());
  EXPECT_THAT(cluster.acquire(kHolder, image_on(kA), 10s), granted());
}

TEST(Plan, DoesNotGoByAnOldWordThatTheArrayIsVacated) {
  Replacing cluster;
  strand_a_plan(cluster, [&] { return cluster.step_of(kLeader).out[kA]; });
  power_off(cluster);
  cluster.wait(2h);
  cluster.mislead(kLeader, "disk-0/1");
  ASSERT_TRUE(cluster.start_all());
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  cluster.world.context().wrong_luns.clear();
  cluster.wait(3min);
  EXPECT_TRUE(cluster.contents(kA).blank());
  EXPECT_EQ(cluster.step_of(kRival).vote(kA), Vote::kVoting);
}

// A206.
TEST(Plan, IsNotTakenToBeDoneOnceTheOldDiskIsRepaired) {
  Replacing cluster;
  strand_a_plan(cluster, [&] { return cluster.step_of(kLeader).out[kA]; });
  cluster.crash_disk(kA, 1ms, 1ms);
  cluster.old(kA) = cluster.world.blank_disk();
  cluster.wait(5s);
  ASSERT_TRUE(cluster.repair(kRival, kA, true));
  EXPECT_THAT(cluster.view(kWitness).disks[kA].progress, HasSubstr("to be replaced"));
}

// A208.
TEST(Plan, IsFinishedThoughAnOperatorTriedTooLateToEndIt) {
  Replacing cluster;
  cluster.begin(kA, cluster.plug_in(kA));
  await_the_format(cluster, kA);
  // The command reads the plan now, and strikes it out only once the old disk is retired.
  cluster.hold_up(kRival, AddressBook::kPlan);
  std::optional<Result<>> added;
  cluster.clients(kRival).add_disk(kA, [&](Result<> done) { added = std::move(done); });
  const auto has_moved = [&] { return cluster.view(kWitness).disks[kA].address == "disk-0/1"; };
  for (int looks = 0; looks < 100 && !has_moved(); ++looks) cluster.wait(100ms);
  cluster.kill_host(kLeader);
  cluster.let_go(kRival);
  ASSERT_TRUE(cluster.world.run_until([&] { return added.has_value(); }, 5min));
  ASSERT_FALSE(*added);
  EXPECT_THAT(added->error(), HasSubstr("too late"));
  EXPECT_TRUE(cluster.all_come_to_the_newest());
}

// A202.
TEST(Plan, IsTakenBackIfItsHostAndTheNewDiskAreLost) {
  Replacing cluster;
  strand_a_plan(cluster, [&] { return cluster.step_of(kLeader).out[kA]; });
  cluster.wait(5min);
  EXPECT_EQ(cluster.step_of(kRival).vote(kA), Vote::kVoting);
  cluster.world.context().wrong_luns.clear();
  cluster.kill_disk(kB);
  cluster.wait(3min);
  EXPECT_TRUE(cluster.contents(kA).blank());
  EXPECT_EQ(cluster.resets(), 0U);
}

// K716.
TEST(RetiredDisk, IsNotWrittenAgainOrOnceItHasOtherData) {
  for (const bool is_reused : {false, true}) {
    Replacing cluster;
    const Storage untold = cluster.contents(kA);
    ASSERT_EQ(cluster.replace(kA), "done");
    cluster.wait(10s);
    power_off(cluster);
    cluster.wait(5s);
    if (is_reused) {
      cluster.old(kA) = untold;
      cluster.old(kA).write(0, Bytes(8 * kSectorBytes, 'x'));
    }
    const auto front = [&] { return *cluster.old(kA).read(0, cluster.layout().front().end()); };
    const Bytes before = front();
    ASSERT_TRUE(cluster.start_all());
    cluster.wait(1min);
    EXPECT_TRUE(front() == before) << is_reused;
  }
}

// The witness is off while A moves, and finds its own A blank and B out of reach.
void move_a_behind_the_witness(Replacing& cluster) {
  cluster.kill_host(kWitness);
  ASSERT_EQ(cluster.replace(kA), "done");
  cluster.wait(10s);
  cluster.old(kA) = cluster.world.blank_disk();
}

bool witness_follows_from_c(Replacing& cluster) {
  cluster.hide(kWitness, {kB});
  cluster.world.start(kWitness);
  return cluster.joins(kWitness, 3min);
}

// K756.
TEST(Addresses, ComeBackToADiskThatHasLostThem) {
  for (const std::string_view loss : {"repair", "restore", "bad sector"}) {
    SCOPED_TRACE(loss);
    Replacing cluster;
    const Storage old = cluster.contents(kC);
    move_a_behind_the_witness(cluster);
    if (loss == "bad sector") {
      cluster.corrupt(kC, Layout::kAddresses.first + kA);
    } else {
      cluster.swap_disk(kC, loss == "repair" ? cluster.world.blank_disk() : old);
      cluster.wait(5s);
    }
    if (loss == "repair") ASSERT_TRUE(cluster.repair(kLeader, kC, true));
    cluster.wait(2min);
    EXPECT_TRUE(witness_follows_from_c(cluster));
  }
}

// F904.
TEST(Addresses, OutlastAMaintenance) {
  Replacing cluster;
  move_a_behind_the_witness(cluster);
  power_off(cluster);
  ASSERT_EQ(maintain(cluster), "");
  EXPECT_TRUE(witness_follows_from_c(cluster));
}

TEST(Addresses, LeadToNoDiskFromBeforeAMaintenance) {
  Replacing cluster;
  move_a_behind_the_witness(cluster);
  power_off(cluster);
  const auto original = std::make_shared<Storage>(cluster.contents(kA));
  ASSERT_EQ(maintain(cluster), "");
  cluster.mislead(kWitness, "disk-0/1", original);
  ASSERT_TRUE(cluster.start_all());
  EXPECT_EQ(cluster.view(kWitness).disks[kA].address, "disk-0/0");
}

}  // namespace
}  // namespace tenure::sim
