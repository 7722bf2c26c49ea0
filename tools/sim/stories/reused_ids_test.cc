// While array C is down, an ID's next holder answers for the writes of its predecessors. That must
// hold up their leases, and no others.

#include "protocol/layout/entry.h"
#include "protocol/layout/record.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

struct ReusedId : testing::Test {
  ReusedId() { stage.wait(1min); }

  static Ask unmapped(std::string lease) {
    return {.lease = std::move(lease), .names_disk = false};
  }
  AcquireResult get(HostNumber host, Ask ask) {
    return stage.await(stage.ask(host, std::move(ask)));
  }
  // So many fill the filter, which then matches most other names too.
  void hold_many(const std::string& prefix, bool mapped, size_t count = 1000) {
    std::vector<const Story::Call*> calls;
    for (int number = 0; calls.size() < count; ++number) {
      const std::string name = fmt::format("{}{}", prefix, number);
      if (judge::image_disk(name, 3) == kA)
        calls.push_back(&stage.ask(kHolder, {.lease = name, .names_disk = mapped}));
    }
    for (const Story::Call* call : calls) ASSERT_THAT(stage.await(*call), granted());
    stage.wait(1s);
  }
  void reboot_into_its_id() {
    stage.reboot(kHolder, {.host_id = id});
    ASSERT_TRUE(stage.joins(kHolder));
    stage.wait(1s);
  }
  void lose_c_and_reboot() {
    stage.kill_disk(kC);
    stage.wait(1s);
    reboot_into_its_id();
  }
  void expect_new_names_to_be_free(HostNumber host) {
    for (int number = 0; number < 20; ++number) {
      const std::string name = fmt::format("new-{}-{}", host, number);
      EXPECT_EQ(stage.view(host, {name}).leases.at(0).state, LeaseStatus::State::kFree);
      EXPECT_THAT(get(host, unmapped(name)), granted());
    }
  }
  void expect_to_wait_for_c(const std::string& lease) {
    for (const HostNumber host : {kHolder, kRival}) {
      if (!stage.up(host)) continue;
      EXPECT_EQ(stage.view(host, {lease}).leases.at(0).undrained, DiskSet().set(kC));
      const AcquireResult result = get(host, unmapped(lease));
      EXPECT_THAT(result, has_outcome(Outcome::kUnavailable));
      EXPECT_EQ(result.disks, DiskSet().set(kC));
    }
  }

  Stage stage;
  const std::optional<HostId> id = stage.id_of(kHolder);
};

TEST_F(ReusedId, DoesNotTakeItsOwnClaimForAPredecessors) {
  ASSERT_THAT(get(kHolder, unmapped("old")), granted());
  lose_c_and_reboot();
  expect_new_names_to_be_free(kHolder);
  expect_to_wait_for_c("old");
}

TEST_F(ReusedId, DoesNotTakeItsOwnClaimForAPredecessorsWhoseAreaIsLost) {
  ASSERT_THAT(get(kHolder, unmapped("old")), granted());
  stage.wait(1s);
  stage.kill_host(kHolder);
  stage.wait(1s);
  for (const DiskNumber disk : {kA, kB}) stage.corrupt(disk, stage.layout().area(*id));
  stage.kill_disk(kC);
  stage.world.start(kHolder, {.host_id = id});
  ASSERT_TRUE(stage.joins(kHolder));
  expect_new_names_to_be_free(kHolder);
  expect_to_wait_for_c("old");
  ASSERT_THAT(get(kHolder, unmapped("later")), granted());
  stage.wait(1s);
  stage.kill_host(kHolder);
  stage.wait(2min);
  expect_to_wait_for_c("old");
}

TEST_F(ReusedId, HasPagesThatShowItsPredecessorsLeases) {
  ASSERT_THAT(get(kHolder, unmapped("old")), granted());
  lose_c_and_reboot();
  hold_many("vm-", true);
  expect_to_wait_for_c("old");
}

TEST_F(ReusedId, HasNoPagesWhileItCannotListItsPredecessorsLeases) {
  ASSERT_THAT(get(kHolder, unmapped("old")), granted());
  stage.wait(1s);
  stage.kill_host(kHolder);
  stage.wait(1s);
  for (const DiskNumber disk : {kA, kB}) stage.corrupt(disk, stage.layout().area(*id));
  stage.kill_disk(kC);
  stage.world.start(kHolder, {.host_id = id});
  ASSERT_TRUE(stage.joins(kHolder));
  hold_many("vm-", true);
  expect_to_wait_for_c("old");
}

TEST_F(ReusedId, HoldsUpNoNameThatItsPredecessorNeverHad) {
  ASSERT_THAT(get(kHolder, unmapped("old")), granted());
  hold_many("vm-", false);
  lose_c_and_reboot();
  expect_new_names_to_be_free(kRival);
  expect_new_names_to_be_free(kHolder);
  expect_to_wait_for_c("old");
}

TEST_F(ReusedId, HoldsUpNoLeaseWhoseImageWasOnAnotherArray) {
  hold_many("vm-", true);
  lose_c_and_reboot();
  EXPECT_THAT(get(kRival, unmapped(image_on(kA))), granted());
}

TEST_F(ReusedId, KeepsTheNamesThroughRestartsAndFurtherDeaths) {
  ASSERT_THAT(get(kHolder, unmapped("old")), granted());
  hold_many("vm-", false);
  lose_c_and_reboot();
  ASSERT_THAT(get(kHolder, unmapped("later")), granted());
  stage.kill_daemon(kHolder, 100ms);
  stage.wait(1min);
  reboot_into_its_id();
  expect_new_names_to_be_free(kRival);
  for (const char* lease : {"old", "later"}) expect_to_wait_for_c(lease);

  stage.kill_host(kHolder);
  stage.wait(2min);
  expect_new_names_to_be_free(kWitness);
  for (const char* lease : {"old", "later"}) expect_to_wait_for_c(lease);
}

TEST_F(ReusedId, HasAllItsRoomAndStillAnswersForThem) {
  const std::string old(kShortNameBytes, 'x');
  ASSERT_THAT(get(kHolder, unmapped(old)), granted());
  lose_c_and_reboot();
  hold_many(std::string(kShortNameBytes - 5, 'y'), true, kMaxLeasesPerHost);
  EXPECT_THAT(get(kRival, unmapped(old)), has_outcome(Outcome::kUnavailable));
}

// Hosts find the names in the area by the filter.
TEST_F(ReusedId, ShowsThemInTheFilterTooForOlderHostsUntilEveryDiskHasDrained) {
  ASSERT_THAT(get(kHolder, unmapped("old")), granted());
  lose_c_and_reboot();
  const auto record = [&] {
    return decode_record(sector_at(*stage.contents(kA).read(stage.layout().record(*id), 1), 0));
  };
  EXPECT_TRUE(record().inherited);
  EXPECT_TRUE(record().filter.matches(Filter::positions(LeaseKey::of("old"), EntryState::kHeld)));

  stage.start_disk(kC);
  stage.wait(2min);
  ASSERT_THAT(get(kHolder, unmapped("old")), granted());
  ASSERT_TRUE(stage.release(kHolder, "old"));
  stage.wait(1s);
  EXPECT_FALSE(record().inherited);
  EXPECT_EQ(record().area_sectors, 0);
}

}  // namespace
}  // namespace tenure::sim
