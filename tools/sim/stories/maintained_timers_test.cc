// Timers that were set while hosts ran, and a maintenance that is given none.

#include "sim/stories/resize_stage.h"

namespace tenure::sim {
namespace {

// A201.
TEST(MaintainedTimers, StayThoughAClaimUnderThemWouldPassTheLimit) {
  Stage cluster({.hosts = 4, .timers = *Timers::custom(1s, 20s), .fence_limit = 20s});
  cluster.wait(1min);
  ASSERT_TRUE(cluster.command([&](auto done) { cluster.clients(kHolder).set_timers(8s, done); }));
  for (int runs = 0; runs < 2; ++runs) {
    power_off(cluster);
    ASSERT_EQ(maintain(cluster), "");
    ASSERT_TRUE(cluster.start_all());
    cluster.wait(1min);
    EXPECT_EQ(cluster.view(kRival).wanted_ride_out, 8s);
  }
}

}  // namespace
}  // namespace tenure::sim
