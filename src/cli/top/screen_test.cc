#include "cli/top/screen.h"

#include <gmock/gmock.h>

#include "cli/guests/test_fleet.h"

namespace tenure::cli {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::Not;

FleetLook look_at(const TestFleet& fleet) {
  return {fleet.status, health_of(fleet.status), fleet.report()};
}

std::vector<std::string> screen_of(const FleetLook& look, Viewport viewport) {
  std::vector<std::string> rows;
  for (const ScreenLine& line : lay_out(look, viewport, Time())) {
    rows.emplace_back();
    for (const Phrase& phrase : line) rows.back() += phrase.text;
  }
  return rows;
}

std::string map_in(const std::vector<std::string>& screen) {
  std::string map;
  for (const std::string& row : screen)
    map += row.find_first_not_of(".XLDS!c-") == std::string::npos ? row : "";
  return map;
}

TestFleet large_fleet() {
  TestFleet fleet(2000);
  fleet.kill(1500, 60);
  for (int i = 0; i < 75; ++i) fleet.add(fmt::format("vm-{}", i), 1500, GuestState::kLost);
  return fleet;
}

TEST(Top, HasACellForEachOf2000Hosts) {
  const std::vector<std::string> screen = screen_of(look_at(large_fleet()), {120, 40});
  EXPECT_EQ(map_in(screen), std::string(1499, '.') + "X" + std::string(500, '.'));
  EXPECT_THAT(screen, Contains("X: hv-1500"));
  EXPECT_THAT(screen, Contains(HasSubstr("vm-0 ")));
  EXPECT_THAT(screen.back(), HasSubstr("1-12 of 75"));
}

TEST(Top, ShowsADeadHostAtAnySize) {
  const FleetLook look = look_at(large_fleet());
  EXPECT_THAT(screen_of(look, {80, 24}), Contains("Each cell shows the worst of 4 hosts."));
  for (const size_t columns : {0, 1, 7, 80, 300}) {
    for (size_t rows = 0; rows < 50; ++rows) {
      const std::vector<std::string> screen = screen_of(look, {columns, rows, 1000});
      ASSERT_EQ(screen.size(), rows);
      if (rows > 8) EXPECT_EQ(std::ranges::count(map_in(screen), 'X'), 1) << columns << "x" << rows;
    }
  }
}

TEST(Top, SaysThatADiskIsVotedOut) {
  TestFleet fleet(3);
  fleet.status.disks[1].vote = "out";
  EXPECT_THAT(screen_of(look_at(fleet), {80, 24}), Contains(HasSubstr("Disk 1 is voted out")));
}

TEST(Top, AHostThatIsBackUnderAnotherIdIsNotDead) {
  TestFleet fleet(3);
  fleet.kill(1, 60);
  fleet.status.hosts[2].name = "hv-1";
  const std::vector<std::string> screen = screen_of(look_at(fleet), {80, 24});
  EXPECT_EQ(map_in(screen), "..");
  EXPECT_THAT(screen, Not(Contains(HasSubstr("dead"))));
}

}  // namespace
}  // namespace tenure::cli
