// I1. Every disk is restored, a host joins, and then one of those restores is undone.

#include "protocol/layout/notices.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// What the ID went through in the time that the disks forget.
enum class Past : uint8_t { kOneDied, kOneRan, kTwoDied, kOneDiedAndOneRan };

class UndoneRestores : public testing::TestWithParam<std::tuple<Past, uint64_t>> {
 protected:
  UndoneRestores() {
    const Past past = std::get<Past>(GetParam());
    cluster.kill_host(kHolder);
    cluster.kill_host(kRival);
    const std::array old{cluster.contents(kA), cluster.contents(kB), cluster.contents(kC)};
    cluster.world.start(kHolder, {.host_id = id});
    cluster.wait(1min);
    if (past == Past::kTwoDied || past == Past::kOneDiedAndOneRan) {
      cluster.reboot(kHolder, {.host_id = id});
      cluster.wait(2min);
    }
    cluster.kill_host(kHolder);
    if (past == Past::kOneDied || past == Past::kTwoDied) cluster.wait(2min);
    cluster.kill_host(kWitness);
    later_a = cluster.contents(kA);
    cluster.wait(2min);

    for (const DiskNumber disk : {kA, kB, kC}) cluster.swap_disk(disk, old[disk]);
    cluster.world.start(kRival, {.host_id = id});
    EXPECT_THAT(cluster.acquire(kRival, lease, 5min), granted());
    cluster.wait(2min);
  }

  void undo() { cluster.swap_disk(kA, *later_a); }

  // The simulator objects to a grant before the rival's writes have ended.
  void expect_the_lease_only_after_a_reset() {
    EXPECT_THAT(cluster.acquire(kWitness, lease, 10s), testing::Not(granted()));
    const Story::Call& call = cluster.ask(kWitness, lease, 10min);
    cluster.wait(3min);
    cluster.hide(kRival, {kB, kC});
    EXPECT_THAT(cluster.await(call), granted());
    EXPECT_LT(cluster.reset_at(kRival).value_or(kForever), call.returned);
  }

  Stage cluster{{.seed = std::get<uint64_t>(GetParam()), .hostility = kHostile}};
  const HostId id = cluster.unused_id();
  const std::string lease = image_on(kB);
  std::optional<Storage> later_a;
};

TEST_P(UndoneRestores, BringBackNoVerdictOnAHostThatComparedEveryDisk) {
  cluster.hide(kRival, {kA});
  undo();
  cluster.world.start(kWitness);
  expect_the_lease_only_after_a_reset();
}

TEST_P(UndoneRestores, HideNoHostThatReachesThatDisk) {
  undo();
  cluster.world.start(kWitness);
  expect_the_lease_only_after_a_reset();
}

TEST_P(UndoneRestores, HideNoHostFromOneThatLacksAnotherDisk) {
  cluster.hide(kRival, {kA});
  cluster.hide(kWitness, {kC}, 5min);
  undo();
  cluster.world.start(kWitness);
  expect_the_lease_only_after_a_reset();
}

TEST_P(UndoneRestores, HideNoHostFromOneThatRuns) {
  cluster.world.start(kWitness);
  cluster.wait(1min);
  cluster.hide(kRival, {kA});
  undo();
  expect_the_lease_only_after_a_reset();
}

// The first daemon may have judged a host that the copy shows as running.
TEST_P(UndoneRestores, HideNoHostFromALaterDaemon) {
  cluster.hide(kRival, {kA});
  undo();
  cluster.world.start(kWitness);
  for (int turn = 0; turn < 20 && !cluster.reset_at(kRival); ++turn) {
    cluster.acquire(kWitness, lease, 5s);
    cluster.kill_daemon(kWitness, 10ms);
    cluster.wait(1s);
    cluster.acquire(kWitness, lease, turn < 2 ? 25s : 0s);
  }
}

TEST_P(UndoneRestores, BringBackNoDrainCheck) {
  cluster.world.start(kWitness);
  cluster.wait(1min);
  cluster.stall({kB}, 5min);
  cluster.wait(1s);
  cluster.kill_host(kRival);
  cluster.wait(1min);
  undo();
  EXPECT_THAT(cluster.acquire(kWitness, lease, 3min), testing::Not(granted()));
  EXPECT_THAT(cluster.acquire(kWitness, lease, 5min), granted());
}

INSTANTIATE_TEST_SUITE_P(Pasts, UndoneRestores,
                         testing::Combine(testing::Values(Past::kOneDied, Past::kOneRan,
                                                          Past::kTwoDied, Past::kOneDiedAndOneRan),
                                          testing::Range<uint64_t>(1, 5)));

TEST(WrongWallClocks, LetNoUndoneRestoreBringBackAVerdict) {
  Stage cluster({.hostility = kHostile});
  const HostId id = cluster.unused_id();
  cluster.kill_host(kHolder);
  cluster.kill_host(kRival);
  const std::array old{cluster.contents(kA), cluster.contents(kB), cluster.contents(kC)};
  cluster.world.start(kHolder, {.host_id = id});
  cluster.wait(1min);
  cluster.kill_host(kHolder);
  cluster.wait(2min);
  cluster.kill_host(kWitness);
  const Storage later_a = cluster.contents(kA);
  cluster.wait(2min);

  for (const DiskNumber disk : {kA, kB, kC}) cluster.swap_disk(disk, old[disk]);
  cluster.world.context().wall_errors[kRival] = -2h;
  cluster.world.start(kRival, {.host_id = id});
  cluster.acquire(kRival, "vm", 5min);
  cluster.wait(2min);
  cluster.hide(kRival, {kA});
  cluster.swap_disk(kA, later_a);
  cluster.world.start(kWitness);
  EXPECT_THAT(cluster.acquire(kWitness, "vm", 10s), testing::Not(granted()));
}

// Every host dies, and the holder of "vm" gets a verdict with an earlier holder's name.
void judge_under_another_name(Stage& cluster, bool names_every_host) {
  const HostId id = cluster.id_of(kHolder).value();
  cluster.acquire(kHolder, "vm");
  const auto cluster_id = cluster.world.boot(kHolder)->daemon().node().vitals().cluster->id;
  for (const HostNumber host : {kHolder, kRival, kWitness}) cluster.kill_host(host);
  cluster.wait(2min);
  NoticePage page;
  page[Layout::place_in_notice_page(id)] = {
      .retired = 1, .drained = 0b111, .named = 77, .names_every_host = names_every_host};
  ExtentBuilder verdict(cluster_id, cluster.layout().notice_page(id));
  encode_notices(page, verdict);
  const Extent written = verdict.finish();
  for (const DiskNumber disk : {kA, kB, kC})
    cluster.contents(disk).write(written.first, *written.data);
}

// T667.
TEST(VerdictsThatNameAnotherHost, CountIfAnEarlierReleaseGaveThem) {
  Stage cluster;
  judge_under_another_name(cluster, false);
  cluster.world.start(kRival);
  cluster.wait(2min);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), granted());
  EXPECT_FALSE(cluster.world.context().reached.contains("strays: saw a ring stand still"));
}

TEST(VerdictsThatNameAnotherHost, OtherwiseCostOneWait) {
  Stage cluster;
  judge_under_another_name(cluster, true);
  cluster.world.start(kRival);
  cluster.wait(2min);
  EXPECT_TRUE(cluster.world.context().reached.contains("strays: saw a ring stand still"));
  cluster.world.start(kWitness);
  EXPECT_THAT(cluster.acquire(kWitness, "vm", 15s), granted());
}

// Z11.
TEST(WrongWallClocks, LetNoUndoneRestoreBringBackAnHeir) {
  constexpr HostNumber kVoter = 3;  // It ends the witness's probation.
  Stage cluster({.hosts = 4, .hostility = kHostile});
  const HostId id = cluster.unused_id();
  cluster.kill_host(kHolder);
  cluster.kill_host(kRival);
  cluster.kill_host(kVoter);
  const std::array old{cluster.contents(kA), cluster.contents(kB), cluster.contents(kC)};
  cluster.world.start(kHolder, {.host_id = id});
  cluster.wait(1min);
  cluster.reboot(kHolder, {.host_id = id});
  cluster.wait(2min);
  cluster.kill_host(kHolder);
  cluster.wait(2min);
  cluster.kill_host(kWitness);
  const Storage later_a = cluster.contents(kA);
  cluster.wait(2min);

  for (const DiskNumber disk : {kA, kB, kC}) cluster.swap_disk(disk, old[disk]);
  cluster.world.context().wall_errors[kRival] = -2h;
  cluster.world.start(kRival, {.host_id = id});
  cluster.acquire(kRival, "vm", 5min);
  cluster.world.start(kVoter);
  cluster.wait(2min);
  cluster.hide(kRival, {kA});
  cluster.swap_disk(kA, later_a);
  cluster.world.start(kWitness);
  EXPECT_THAT(cluster.acquire(kWitness, "vm", 10s), testing::Not(granted()));
}

}  // namespace
}  // namespace tenure::sim
