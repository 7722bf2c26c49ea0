// R801. The death of the last host that runs passes for a power cut.

#include <gtest/gtest.h>

#include "ha/test_fleet.h"

namespace tenure::ha {
namespace {

TEST(Fleet, AGuestThatKillsEveryHostInTurnIsNoPowerCut) {
  TestFleet fleet(3);
  for (const TestFleet::Host& host : fleet.hosts) fleet.add_guests(host.id, 3);
  fleet.guests[0].kills_its_host = true;
  fleet.kill(1);
  for (int boots = 0; boots < 3; ++boots) {
    fleet.env.run_for(5min);
    for (const TestFleet::Host& host : fleet.hosts) fleet.boot(host.id);
  }
  EXPECT_EQ(fleet.guests[0].starts, 2);
}

}  // namespace
}  // namespace tenure::ha
