// `tenure disk replace`, and how hosts find a disk that has moved.

#include "protocol/layout/address_book.h"
#include "sim/stories/replace_stage.h"
#include "sim/stories/resize_stage.h"

namespace tenure::sim {
namespace {

using testing::HasSubstr;

constexpr HostNumber kLeader = Replacing::kLeader;

TEST(Replacing, EveryDiskInTurnWhileALeaseIsHeld) {
  for (const uint32_t disks : {3, 5}) {
    Replacing cluster(disks);
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    for (const DiskNumber disk : cluster.world.all_disks()) {
      const std::string address = cluster.plug_in(disk);
      if (disk == kB) cluster.old(disk) = cluster.world.blank_disk();
      const Instant began = cluster.now();
      ASSERT_EQ(cluster.replace(disk, address), "done");
      EXPECT_LT(cluster.now() - began, 90s);
      EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
    }
    EXPECT_TRUE(cluster.all_come_to_the_newest(10s));
    cluster.kill_host(kHolder);
    EXPECT_THAT(cluster.acquire(kRival, "vm", kFailover), granted());
    EXPECT_EQ(cluster.resets(), 0U);
  }
}

// F902.
TEST(Replacing, ACloneOfTheOldDiskIsRefused) {
  Replacing cluster;
  const std::string address = cluster.plug_in(kC);
  cluster.contents(kC) = cluster.old(kC);
  EXPECT_THAT(cluster.replace(kC, address), HasSubstr("it is this cluster's disk 2"));
  EXPECT_EQ(cluster.step_of(kLeader).vote(kC), Vote::kVoting);
}

TEST(Replacing, AHostThatWasOffFollowsFromTheOnlyOldDiskThatIsLeft) {
  Replacing cluster;
  cluster.kill_host(kWitness);
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  // C names the second A, which alone names the third.
  for (const DiskNumber disk : {kB, kA, kC, kA}) ASSERT_EQ(cluster.replace(disk), "done");
  for (const DiskNumber disk : {kA, kB})
    *cluster.world.context().retired_luns[disk].front() = cluster.world.blank_disk();
  ASSERT_TRUE(cluster.start_all());
  EXPECT_TRUE(cluster.all_come_to_the_newest());
  EXPECT_THAT(cluster.acquire(kWitness, "vm"), busy());
}

TEST(Replacing, TheOldDisksNeverCountAgain) {
  Replacing cluster;
  cluster.kill_host(kWitness);
  for (const DiskNumber disk : {kA, kB, kC}) {
    const std::string address = cluster.plug_in(disk);
    cluster.mislead(kWitness, address);
    ASSERT_EQ(cluster.replace(disk, address), "done");
  }
  EXPECT_FALSE(cluster.start_all(10min));
  EXPECT_THAT(cluster.view(kWitness).disks[kA].detail, HasSubstr("it has moved to disk-0/1"));
  cluster.world.context().wrong_luns.clear();
  EXPECT_TRUE(cluster.start_all(3min));
}

// S903.
TEST(Replacing, ADiskThatWasDeadIsToldOnceItAnswers) {
  Replacing cluster;
  cluster.kill_host(kWitness);
  cluster.wait(1min);
  const Storage old_a = cluster.contents(kA);
  const Storage old_b = cluster.contents(kB);
  const std::string address = cluster.plug_in(kA);
  for (const HostNumber host : {kHolder, kRival, kLeader}) cluster.mislead(host, "disk-0/0");
  ASSERT_EQ(cluster.replace(kA, address), "done");
  cluster.old(kA) = old_a;
  cluster.world.context().wrong_luns.clear();
  cluster.wait(15s);

  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.mislead(kWitness, address);
  cluster.divert({kWitness}, kB, old_b, 1h);
  cluster.cut({kWitness}, {kC}, Cut::kErrors, 1h);
  EXPECT_FALSE(cluster.start_all(5min));
}

TEST(Replacing, OneOldDiskLeadsNoNewHostIntoItsCluster) {
  Replacing cluster;
  cluster.kill_host(kWitness);
  for (const DiskNumber disk : {kA, kB}) {
    ASSERT_EQ(cluster.replace(disk), "done");
    cluster.old(disk) = cluster.world.blank_disk();
  }
  // To this host, it is as if its own cluster's disk C had been given to another.
  cluster.world.context().clusters_joined.clear();
  EXPECT_FALSE(cluster.start_all(3min));
}

TEST(Replacing, AHostGoesToNoAddressThatHasAnotherDiskForIt) {
  Replacing cluster;
  const std::string address = cluster.plug_in(kA);
  cluster.mislead(kWitness, address, std::make_shared<Storage>(cluster.old(kA)));
  EXPECT_THAT(cluster.replace(kA, address), HasSubstr("these hosts cannot use it"));
  const DiskStatus status = cluster.view(kWitness).disks[kA];
  EXPECT_EQ(status.address, "disk-0/0");
  EXPECT_THAT(status.detail, HasSubstr("here that address leads to another disk"));
}

TEST(Replacing, AHostThatLacksTheNewDiskIsNamedAndNeverStranded) {
  Replacing cluster;
  const std::string name = cluster.world.boot(kWitness)->options().name;
  const std::string address = cluster.plug_in(kA);
  cluster.mislead(kWitness, address);
  EXPECT_THAT(cluster.replace(kA, address), HasSubstr(name));
  EXPECT_TRUE(cluster.has_the_newest(kRival));

  const std::string next = cluster.plug_in(kB);
  cluster.mislead(kWitness, next);
  EXPECT_THAT(cluster.replace(kB, next), HasSubstr("without a majority of working disks"));
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0U);
}

// It loses the path just after the last look at who needs the old disk, as the new one is filled.
TEST(Replacing, AHostThatLosesAnotherDiskKeepsTheOldOneUntilItHasPromised) {
  Replacing cluster;
  const std::string address = cluster.plug_in(kA);
  cluster.mislead(kWitness, address);
  cluster.begin(kA, address);
  cluster.wait(1500ms);
  cluster.cut({kWitness}, {kB}, Cut::kLoseRequests, 5min);
  EXPECT_NE(cluster.await_outcome(), "done");
  cluster.wait(3min);
  EXPECT_EQ(cluster.resets(), 0U);
}

TEST(Replacing, ItIsRefusedWhileAnImageMayBeOnTheOldArray) {
  Replacing cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
  const std::string address = cluster.plug_in(kA);
  // Every host finds the old address blank, which would pass for a new LUN on the same array.
  cluster.old(kA) = cluster.world.blank_disk();
  cluster.crash_disk(kA, 1ms, 1ms);
  cluster.wait(10s);
  EXPECT_THAT(cluster.replace(kA, address, /*vacated=*/false), HasSubstr("add --vacated"));
  EXPECT_TRUE(cluster.contents(kA).blank());
  ASSERT_TRUE(cluster.release(kHolder, image_on(kA)));
  cluster.wait(10s);
  EXPECT_EQ(cluster.replace(kA, address, /*vacated=*/false), "done");
}

TEST(Replacing, OthersFinishWheneverItsHostDies) {
  for (Duration life = 1s; life < 70s; life += life < 20s ? 700ms : 7s) {
    Replacing cluster;
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    cluster.begin(kA, cluster.plug_in(kA));
    cluster.wait(life);
    cluster.kill_host(kLeader);
    EXPECT_TRUE(cluster.all_come_to_the_newest()) << to_seconds(life);
    EXPECT_THAT(cluster.acquire(kRival, "vm"), busy());
    EXPECT_EQ(cluster.resets(), 0U);
  }
}

TEST(Replacing, ItGoesOnAfterAPowerLoss) {
  Replacing cluster;
  cluster.begin(kA, cluster.plug_in(kA));
  ASSERT_TRUE(cluster.leader_comes_to(kA, Vote::kOut));
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.wait(1h);
  ASSERT_TRUE(cluster.start_all());
  EXPECT_TRUE(cluster.all_come_to_the_newest());
}

TEST(Replacing, TheOldDiskVotesAgainIfTheNewOneCannotBeFormatted) {
  Replacing cluster;
  cluster.begin(kA, cluster.plug_in(kA));
  ASSERT_TRUE(cluster.leader_comes_to(kA, Vote::kStandby));
  cluster.contents(kA).write(0, Bytes(8 * kSectorBytes, 'x'));
  EXPECT_THAT(cluster.await_outcome(), HasSubstr("holds other data. The old disk votes again"));
  cluster.contents(kA) = cluster.world.blank_disk();
  ASSERT_TRUE(cluster.remove_disk(kRival, kA));
  cluster.wait(3min);
  EXPECT_TRUE(cluster.contents(kA).blank());
}

TEST(Replacing, AnOperatorWhoVotesTheOldDiskBackInEndsThePlan) {
  Replacing cluster;
  const std::string address = cluster.plug_in(kA);
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.mislead(host, address);
  cluster.begin(kA, address);
  ASSERT_TRUE(cluster.leader_comes_to(kA, Vote::kStandby));
  cluster.wait(1s);
  cluster.kill_host(kLeader);
  cluster.wait(2min);
  ASSERT_TRUE(cluster.add_disk(kRival, kA));
  const tenure::Step step = cluster.step_of(kRival);
  cluster.world.context().wrong_luns.clear();
  cluster.wait(3min);
  EXPECT_EQ(cluster.step_of(kRival), step);
  EXPECT_TRUE(cluster.contents(kA).blank());
}

// S904.
TEST(RemovedDisks, AGuestThatNamesOneIsRescuedAndDefinedAgain) {
  ResizeStage cluster(five_that_keep(0b11100));
  const std::string lease = cluster.lease_on(kC);
  cluster.run_guest(kHolder, lease, "x");
  ASSERT_EQ(cluster.change(), "");
  cluster.bury(kHolder);
  const std::vector<LostLease> lost = cluster.list(kRival);
  ASSERT_EQ(lost.size(), 1U);
  const Ask rescue{
      .lease = lease, .wait = 10s, .more_disks = DiskSet().set(kA), .if_lost = lost[0].generation};
  ASSERT_THAT(cluster.await(cluster.ask(kRival, rescue)), granted());
  EXPECT_TRUE(cluster.define(kRival, lease, "y"));
}

}  // namespace
}  // namespace tenure::sim
