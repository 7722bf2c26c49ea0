#include "cli/guests/guest_view.h"

#include <gmock/gmock.h>

#include "cli/guests/test_fleet.h"
#include "cli/json.h"
#include "images/leases.h"
#include "wire/guest_leases.h"

namespace tenure::cli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::vector<std::string> names(const GuestReport& report, const GuestFilter& filter) {
  std::vector<std::string> found;
  for (const Guest* guest : select(report, filter)) found.push_back(guest->name);
  return found;
}

TEST(Guests, TheTableSaysWhereEachIsAndWhyItWouldStayDown) {
  TestFleet fleet(4);
  fleet.add("vm-10", 1).guest.memory_bytes = 1536 << 20;
  fleet.add("vm-9", 1).guest.caveat = "it needs a local ISO";
  fleet.add("snap", 2).defined = Defined::kChanging;
  fleet.add("nap", 2, GuestState::kPaused);
  LostLease& uefi = fleet.add(std::string(kGuestLeasePrefix) + "1234", 2);
  uefi.defined = Defined::kNone;
  uefi.guest = {.caveat = "its NVRAM is local"};
  uefi.label = ImageLabel{"", "win\x1b"}.as_value();
  fleet.add("db", 3, GuestState::kLost).tries = 2;
  fleet.kill(3, 540);
  fleet.add("quiet", 4);
  fleet.status.hosts[3].renewed_ago_s = 15;

  const GuestReport report = fleet.report();
  EXPECT_THAT(
      guest_table(select(report, {})),
      ElementsAre(
          "GUEST    HOST  STATE         MEMORY  PRIORITY  AFTER ITS HOST'S DEATH",
          "db       hv-3  down ~9 min        -         0  may come back: 2 starts failed",
          "nap      hv-2  paused             -         0  stays down: it is paused",
          "quiet    hv-4  silent             -         0  comes back",
          "snap     hv-2  running            -         0  stays down: its definition is marked as "
          "changing",
          "vm-9     hv-1  running            -         0  may come back: it needs a local ISO",
          "vm-10    hv-1  running      1.5 GiB         0  comes back",
          "win\\x1b  hv-2  running            -         -  stays down: its NVRAM is local"));
  EXPECT_EQ(sum_up_guests(report), "7 guests: 4 running, 1 paused, 1 silent, 1 down; 3 at risk");
  EXPECT_THAT(names(report, {.only_problems = true}),
              ElementsAre("db", "quiet", "snap", "vm-9", "win\x1b"));
  EXPECT_THAT(names(report, {.names = {"1234", "db"}}), ElementsAre("db", "win\x1b"));
  EXPECT_THAT(names(report, {.hosts = {"hv-1", "4"}, .only_problems = true}),
              ElementsAre("quiet", "vm-9"));

  const Json json = Json::parse(guests_as_json(report, select(report, {.only_problems = true})));
  EXPECT_EQ(json["counts"]["at_risk"], 3);
  EXPECT_EQ(json["guests"][0]["down_for"], 540);
  EXPECT_EQ(json["guests"][4]["name"], "win\x1b");
}

TEST(Guests, OneThatAsksForNoRestartIsAProblemOnlyOnceItIsDown) {
  for (const GuestState state : {GuestState::kRunning, GuestState::kLost}) {
    TestFleet fleet(2);
    LostLease& guest = fleet.add("vm", 1, state);
    guest.defined = Defined::kNone;
    guest.guest.caveat = wire::kAsksForNoRestart;
    EXPECT_EQ(fleet.report().guests.at(0).is_a_problem(), state == GuestState::kLost);
  }
}

TEST(Guests, AHostOfTheLastReleaseMayHaveRoomThatItDoesNotShow) {
  TestFleet fleet(2);
  fleet.add("vm", 1);
  fleet.list.hosts.pop_back();
  EXPECT_EQ(fleet.report().guests.at(0).restart, Guest::Restart::kNo);
  fleet.status.hosts[1].release = "0.4.1";
  EXPECT_EQ(fleet.report().guests.at(0).restart, Guest::Restart::kMaybe);
}

TEST(Guests, ADeathCameBeforeTheJoinOfTheIdsNextHolder) {
  TestFleet fleet(2);
  fleet.add("vm", 1, GuestState::kLost);
  fleet.status.hosts[0].joined_at = fleet.status.hosts[0].renewed_at - 300'000'000;
  const GuestReport report = fleet.report();
  EXPECT_THAT(guest_table(select(report, {})).back(), HasSubstr("down ~5 min+"));
}

}  // namespace
}  // namespace tenure::cli
