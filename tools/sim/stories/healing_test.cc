// How a disk that has lost writes comes to vote again.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

bool is_stale(Stage& stage, DiskNumber disk, HostNumber host) {
  return stage.state_of(disk, host) == DiskState::kStale;
}

void restore(Stage& stage, DiskNumber disk) {
  const Storage backup = stage.contents(disk);
  stage.wait(5s);
  stage.swap_disk(disk, backup);
  stage.wait(10s);
}

// K107.
TEST(Healing, IsNotTriedByAWholeFleetAtOnce) {
  Stage stage({.hosts = 100, .ids = 125});
  stage.wait(1min);
  restore(stage, kB);
  ASSERT_TRUE(is_stale(stage, kB, kHolder));
  stage.slow({kA, kB, kC}, {.latency = 40ms}, kForGood);
  const auto bytes_read_in_a_minute = [&] {
    stage.world.array(kB).take_io();
    stage.wait(1min);
    return stage.world.array(kB).take_io().read_bytes;
  };
  const uint64_t healing = bytes_read_in_a_minute();
  EXPECT_FALSE(is_stale(stage, kB, kHolder));
  const uint64_t survey = survey_of(stage.layout()).sectors() * kSectorBytes;
  EXPECT_LT(healing, bytes_read_in_a_minute() + stage.world.all_hosts().size() * survey);
}

// K107.
TEST(Healing, IsAwaitedByAFleetThatDoesNotAuditTheDiskMeanwhile) {
  Stage stage({.hosts = 40, .ids = 250});
  const auto bytes_read_over_a_restart = [&](const Storage& contents) {
    stage.world.array(kA).take_io();
    stage.swap_disk(kB, contents);
    stage.wait(30s);
    return stage.world.array(kA).take_io().read_bytes;
  };
  stage.wait(1min);
  const Storage backup = stage.contents(kB);
  const uint64_t plain = bytes_read_over_a_restart(backup);
  const uint64_t survey = survey_of(stage.layout()).sectors() * kSectorBytes;
  EXPECT_LT(bytes_read_over_a_restart(backup), plain + 20 * survey);
}

TEST(Healing, FallsToTheOthersIfTheFirstHostsLackTheDisk) {
  Stage stage({.hosts = 8});
  stage.wait(1min);
  std::vector<HostNumber> hosts = stage.world.all_hosts();
  std::ranges::sort(hosts, {}, [&](HostNumber host) { return stage.id_of(host); });
  restore(stage, kB);
  for (const HostNumber host : std::span(hosts).first(3)) stage.hide(host, {kB});
  ASSERT_TRUE(is_stale(stage, kB, hosts.back()));
  stage.wait(1min);
  EXPECT_FALSE(is_stale(stage, kB, hosts.back()));
}

// K107.
TEST(Healing, OfAnEmptyDiskWaitsForNoListOfEveryLease) {
  Stage stage({.hosts = 200, .ids = 250});
  for (const HostNumber host : stage.world.all_hosts())
    stage.ask(host, fmt::format("vm-{}", host), 1min);
  stage.wait(1min);
  stage.swap_disk(kB, stage.world.blank_disk());
  stage.world.array(kB).relink();
  stage.wait(10s);
  stage.slow({kA, kC}, {.latency = 1s}, kForGood);
  stage.wait(30s);
  const Instant began = stage.now();
  const Result<> repaired = stage.repair(kHolder, kB);
  ASSERT_FALSE(repaired);
  EXPECT_THAT(repaired.error(), HasSubstr("add --vacated"));
  EXPECT_LT(stage.now() - began, kDefaultTimers.fence);
}

// R930. Errors make a host use its spare slots, once before the restore and once long after.
TEST(Healing, IsNotUndoneByASpareSlotThatShowsTheOldLoss) {
  Stage stage;
  const auto use_spare_slots = [&] {
    stage.cut({kHolder}, {kB}, Cut::kErrors, 5s);
    stage.wait(35s);
  };
  stage.wait(1min);
  const Storage backup = stage.contents(kB);
  use_spare_slots();
  ASSERT_THAT(stage.acquire(kHolder, "vm", 1min), granted());
  stage.swap_disk(kB, backup);
  // So only its record shows the loss, as when a pulse covers these before they are read back.
  for (const size_t slot : {0, 1})
    stage.corrupt(kB, stage.layout().pulse(*stage.id_of(kHolder), slot));
  stage.wait(2min);
  ASSERT_FALSE(is_stale(stage, kB, kRival));

  use_spare_slots();
  EXPECT_FALSE(is_stale(stage, kB, kRival));
}

}  // namespace
}  // namespace tenure::sim
