// Status never shows a held lease as free.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

TEST(Status, ShowsAWinnerThatIsCutOffBeforeItCanMarkItsLeaseHeld) {
  Stage stage;
  const Story::Call& call = stage.ask(kHolder, "vm");
  ASSERT_TRUE(stage.world.run_until([&] { return call.granted(); }, 1s, 10us));
  stage.hide(kHolder, {kA, kB, kC}, 10s);
  stage.wait(1s);

  for (const std::vector<std::string>& names : {std::vector<std::string>{"vm"}, {}}) {
    const LeaseStatus lease = stage.view(kRival, names).leases.at(0);
    EXPECT_FALSE(lease.holder);
    EXPECT_THAT(lease.claimants, ElementsAre(Field(&Holder::generation, call.result->generation)));
  }
  stage.wait(20s);
  EXPECT_THAT(stage.view(kRival).leases.at(0).claimants, IsEmpty());
  EXPECT_EQ(stage.holder_of("vm", kRival).value().generation, call.result->generation);
}

TEST(Status, IsGivenOnTheSlowestDisksThatAHostOutlasts) {
  for (const Duration latency : {300ms, 1000ms, 1900ms}) {
    Stage stage;
    ASSERT_THAT(stage.acquire(kHolder, "vm"), granted());
    stage.slow({kA, kB, kC}, {.latency = latency}, 3min);
    stage.wait(1min);
    const ClusterStatus status = stage.view(kRival, {"vm"});
    ASSERT_EQ(status.problem, "") << latency.count();
    EXPECT_TRUE(status.leases.at(0).holder);
  }
}

TEST(Status, ThatIsPolledOnSlowDisksLeavesRoomForAcquires) {
  World world({.hosts = 800});
  Story story(world);
  for (const HostNumber host : {kHolder, kRival}) world.start(host);
  story.wait(1min);
  story.slow({kA, kB, kC}, {.latency = 350ms}, kForGood);
  const auto poll_for = [&](Duration length) {
    for (const Instant end = story.now() + length; story.now() < end; story.wait(200ms))
      world.boots(kRival).back().clients().status({"vm"}, [](const ClusterStatus&) {});
  };
  poll_for(30s);
  const Story::Call& call = story.ask(kRival, "other", 20s);
  poll_for(20s);
  EXPECT_TRUE(call.granted());
}

TEST(Status, DoesNotWaitForSlowDisksThatHaveStopped) {
  Stage stage;
  stage.slow({kA, kB, kC}, {.latency = 1s}, 3min);
  stage.wait(1min);
  stage.hide(kRival, {kA, kB}, 10s);
  const Instant asked = stage.now();
  EXPECT_THAT(stage.view(kRival).problem, testing::HasSubstr("no majority"));
  EXPECT_LT(stage.now() - asked, 6s);
}

TEST(Status, CallsNoHostGoneThatHasJoinedAgainWithARecordThatCannotBeRead) {
  Stage stage;
  const HostId id = stage.id_of(kHolder).value();
  stage.kill_host(kHolder);
  stage.wait(2min);
  stage.fail_sectors({kRival}, {kA, kB, kC}, {stage.layout().record(id)}, kForGood, Traffic::kAll);
  stage.world.start(kHolder, {.host_id = id});
  ASSERT_TRUE(stage.joins(kHolder));
  stage.wait(30s);

  const ClusterStatus status = stage.view(kRival);
  EXPECT_THAT(status.problem, HasSubstr("good copy of the record"));
  EXPECT_THAT(status.hosts, testing::Each(Field(&HostStatus::state, HostStatus::State::kLive)));
}

TEST(Status, SaysThatItCannotTellWhenAHoldersAreaIsDamaged) {
  Stage stage({.timers = kRareRenewals});
  ASSERT_THAT(stage.acquire(kHolder, "vm"), granted());
  stage.wait_for_renewal(kHolder);
  stage.wait(100ms);
  for (const DiskNumber disk : {kA, kB, kC})
    stage.corrupt(disk, stage.layout().area(*stage.id_of(kHolder)));

  EXPECT_THAT(stage.view(kRival, {"vm"}).problem, HasSubstr("no disk has a good copy"));
  stage.wait(11s);
  EXPECT_TRUE(stage.holder_of("vm", kRival));
}

// The grant is on A and B. Its record is bad on A, and the rival cannot reach B.
struct DamagedRecord : testing::Test {
  DamagedRecord() {
    const NoRipening no_ripening(stage.world);
    stage.wait(2min);
    stage.wait_for_renewal(kHolder);
    stage.hide(kHolder, {kC}, 8s);
    stage.hide(kRival, {kB}, 8s);
    EXPECT_THAT(stage.acquire(kHolder, "vm"), granted());
    stage.wait(100ms);
    stage.corrupt(kA, stage.layout().record(*stage.id_of(kHolder)));
  }

  Stage stage{{.timers = kRareRenewals}};
};

TEST_F(DamagedRecord, MakesStatusSayThatItCannotTell) {
  EXPECT_THAT(stage.view(kRival, {"vm"}).problem, HasSubstr("a good copy of the record"));
}

TEST_F(DamagedRecord, DoesNotKeepARequestLongPastItsWait) {
  const Instant asked = stage.now();
  EXPECT_THAT(stage.acquire(kRival, "other", 500ms).reason, HasSubstr("a good copy of the record"));
  EXPECT_LT(stage.now() - asked, 4s);
  EXPECT_THAT(stage.acquire(kRival, "other", 20s), granted());
}

}  // namespace
}  // namespace tenure::sim
