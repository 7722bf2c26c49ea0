// The cluster's `drain` is so long that a slot whose pulse failed is lost for many renewals.

#include "sim/stories/stage.h"
#include "sim/world/audit.h"

namespace tenure::sim {
namespace {

Timers with_drain(std::string_view profile, Duration drain) {
  Timers timers = *Timers::profile(profile);
  timers.drain = drain;
  return timers;
}

TEST(LongDrains, ArraysThatFlapForAsLongAsAStallIsRiddenOutResetNobody) {
  for (const Timers& timers :
       {with_drain("fast", 3s), with_drain("fast", 20s), with_drain("fast", 1min),
        with_drain("default", 1min), with_drain("patient", 1min)}) {
    SCOPED_TRACE(fmt::format("{} s, {} s", to_seconds(timers.fence), to_seconds(timers.drain)));
    Stage cluster({.hosts = 8, .timers = timers});
    cluster.wait(2min);
    const Instant end = cluster.now() + timers.expiry - timers.renew - 3s;
    while (cluster.now() + 500ms < end) {
      cluster.cut(cluster.world.all_hosts(), {kA, kB, kC}, Cut::kErrors, 500ms, Traffic::kWrites);
      cluster.wait(1s);
    }
    cluster.wait(3min);
    EXPECT_EQ(cluster.resets(), 0);
  }
}

// As over NBD, an error that also meets a read ends the connection, and with it the drain check.
TEST(LongDrains, NorDoErrorsThatBreakTheConnections) {
  for (Duration phase = 0s; phase < 2s; phase += 250ms) {
    Stage cluster({.hosts = 8, .timers = with_drain("fast", 30s)});
    cluster.wait(2min + phase);
    for (int bout = 0; bout < 7; ++bout) {
      cluster.cut(cluster.world.all_hosts(), {kA, kB, kC}, Cut::kErrors, 500ms);
      cluster.wait(450ms);
      cluster.blip(cluster.world.all_hosts(), {kA, kB, kC});
      cluster.wait(1550ms);
    }
    cluster.wait(2min);
    EXPECT_EQ(cluster.resets(), 0) << to_seconds(phase);
  }
}

// Each of the next renewals meets a brief error.
void spoil_renewals(Stage& cluster, int count) {
  for (int spoilt = 0; spoilt < count; ++spoilt) {
    cluster.wait_for_renewal(kHolder);
    cluster.wait(cluster.world.setup().timers.renew - 100ms);
    cluster.cut({kHolder}, {kA, kB, kC}, Cut::kErrors, 200ms, Traffic::kWrites);
  }
}

TEST(LongDrains, AHostRenewsAsUsualAgainOnceTheErrorsAreOver) {
  Stage cluster({.timers = with_drain("fast", 1min)});
  cluster.wait(2min);
  spoil_renewals(cluster, 3);
  cluster.wait(20s);
  cluster.wait_for_renewal(kHolder);
  const Instant renewed = cluster.now();
  cluster.wait_for_renewal(kHolder);
  EXPECT_LT(cluster.now() - renewed, 3s);
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

// T98. The stall comes as late as a slot could be kept back for.
TEST(LongDrains, LostSlotsLeaveAHostItsMarginForALaterStall) {
  Stage cluster({.timers = with_drain("fast", 40s)});
  cluster.wait(2min);
  cluster.wait_for_renewal(kHolder);
  cluster.wait(1750ms);
  for (int spoilt = 0; spoilt < 3; ++spoilt) {
    cluster.cut({kHolder}, {kA, kB, kC}, Cut::kErrors, 500ms, Traffic::kWrites);
    cluster.wait(2s);
  }
  cluster.wait(12s);
  cluster.stall({kA, kB, kC}, 8s);
  cluster.wait(1min);
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(LongDrains, LostSlotsLeaveAHostItsMarginForAStall) {
  for (const char* profile : {"default", "fast"}) {
    for (int errors = 1; errors <= 4; ++errors) {
      SCOPED_TRACE(fmt::format("{}, {} errors", profile, errors));
      const Timers timers = with_drain(profile, 1min);
      Stage cluster({.timers = timers});
      cluster.wait(2min);
      spoil_renewals(cluster, errors);
      cluster.wait(timers.expiry / 3);
      cluster.stall({kA, kB, kC}, stall_ridden_out(timers));
      cluster.wait(2min);
      EXPECT_EQ(cluster.resets(), 0);
    }
  }
}

// P21.
TEST(RationedSlots, LeaveAHostItsMarginForAStall) {
  Timers timers = kDefaultTimers;
  timers.drain = 30s;
  Stage cluster({.timers = timers});
  cluster.wait(2min);
  for (int bout = 0; bout < 2; ++bout) {
    cluster.cut(cluster.world.all_hosts(), {kA, kB, kC}, Cut::kErrors, 1s, Traffic::kWrites);
    cluster.wait(2500ms);
  }
  cluster.wait(6s);
  cluster.stall({kA, kB, kC}, stall_ridden_out(timers));
  cluster.wait(2min);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
