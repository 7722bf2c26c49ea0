// Guests that are stopped so that they come back later.

#include "protocol/guests.h"
#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

const std::string kVm = std::string(kGuestLeasePrefix) + "vm";

class Parked : public LostStage {
 public:
  explicit Parked(const std::vector<HostNumber>& with_slow_clocks = {}) : LostStage({.hosts = 4}) {
    for (const HostNumber host : with_slow_clocks) kill_host(host);
    if (!with_slow_clocks.empty()) wait(2min);
    for (const HostNumber host : with_slow_clocks) world.start(host, {.clock_rate = 0.9991});
    EXPECT_TRUE(start_all());
    generation = run_guest(kHolder, kVm, "xml");
    EXPECT_TRUE(finish<void>(start<void>(
        kHolder, [&](LostCalls& calls, auto done) { calls.park(kVm, generation, true, done); })));
  }

  // The audit of `list` takes a lease whose holder has ended for one that must not be listed.
  std::optional<LostLease> lost(HostNumber host) {
    const Answered<LostList> list = finish<LostList>(
        start<LostList>(host, [](LostCalls& calls, auto done) { calls.list({}, done); }));
    return list && !list->leases.empty() ? std::optional(list->leases.front()) : std::nullopt;
  }
  Answered<> reopen() {
    return finish<void>(start<void>(kHolder, [&](LostCalls& calls, auto done) {
      const AcquireResult result = calls.reopen(kVm, generation).value();
      done(result.generation != 0 ? Answered<>() : tl::make_unexpected(result));
    }));
  }

  Generation generation = 0;
};

TEST(Parking, NobodyGetsTheLeaseWhileItsHostRunsAndItIsHeldBackAfterwards) {
  Parked cluster;
  cluster.clients(kHolder).crash_holder(kVm);
  EXPECT_THAT(cluster.acquire(kRival, kVm, 10s), testing::Not(granted()));
  cluster.world.boot(kHolder)->stop();
  cluster.wait(kFailover);
  EXPECT_EQ(cluster.lost(kRival).value().state, GuestState::kParked);
  EXPECT_EQ(cluster.body(kRival, kVm), "xml");

  cluster.reboot(kRival);
  ASSERT_TRUE(cluster.joins(kRival));
  cluster.wait(kFailover);
  EXPECT_EQ(cluster.lost(kRival).value().state, GuestState::kParked);
  for (const HostNumber host : cluster.world.hosts_up()) cluster.reboot(host);
  ASSERT_TRUE(cluster.joins(kRival));
  cluster.wait(kFailover);
  EXPECT_EQ(cluster.lost(kRival).value().state, GuestState::kLost);
  EXPECT_EQ(cluster.lost(kRival).value().hosts_lost, 0);
}

// S953.
TEST(Parking, HostsThatRideOutAnOutageStillHoldItBack) {
  Parked cluster;
  cluster.clients(kHolder).crash_holder(kVm);
  cluster.bury(kHolder);
  cluster.reboot(kRival);
  ASSERT_TRUE(cluster.joins(kRival));
  cluster.wait(2 * kFailover);
  cluster.cut({kWitness, 3}, cluster.world.all_disks(), Cut::kHoldRequests, 27s);
  cluster.wait(25s);
  EXPECT_EQ(cluster.lost(kRival).value().state, GuestState::kParked);
}

// A500. Their peers keep setting their generation clocks forward.
TEST(Parking, HostsWithSlowClocksNeverSeemToHaveJoinedSince) {
  Parked cluster({kRival, kWitness, 3});
  cluster.clients(kHolder).crash_holder(kVm);
  cluster.wait(1h);
  cluster.kill_daemon(kRival, 100ms);
  cluster.kill_daemon(kWitness, 100ms);
  cluster.bury(kHolder);
  cluster.reboot(3);
  ASSERT_TRUE(cluster.joins(3));
  cluster.wait(kFailover);
  EXPECT_EQ(cluster.lost(kRival).value().state, GuestState::kParked);
}

TEST(Parking, TheHookOfAGuestThatStopsLeavesItsDefinition) {
  Parked cluster;
  EXPECT_TRUE(cluster.finish<void>(cluster.start<void>(
      kHolder, [](LostCalls& calls, auto done) { calls.mark(kVm, 0, Defined::kNone, done); })));
  cluster.release(kHolder, kVm);
  cluster.bury(kHolder);
  EXPECT_EQ(cluster.body(kRival, kVm), "xml");
}

TEST(Parking, ItStartsOnlyOnceItsLastWritesHaveDrained) {
  Parked cluster;
  cluster.clients(kHolder).crash_holder(kVm);
  cluster.wait(500ms);
  EXPECT_FALSE(cluster.reopen());
  cluster.wait(10s);
  EXPECT_TRUE(cluster.reopen());
}

// A609.
TEST(Parking, ItsHostCanLeaveWhileItsArrayIsDownAndTheNextStartWaitsForThat) {
  Parked cluster;
  const DiskNumber disk = cluster.world.context().image_disk(kVm);
  cluster.kill_disk(disk);
  cluster.wait(10s);
  cluster.clients(kHolder).crash_holder(kVm);
  cluster.wait(10s);
  cluster.world.boot(kHolder)->stop();
  EXPECT_TRUE(cluster.world.run_until([&] { return !cluster.up(kHolder); }, 1min));
  EXPECT_EQ(cluster.resets(), 0);
  EXPECT_THAT(cluster.acquire(kRival, kVm, 2min), testing::Not(granted()));
  cluster.start_disk(disk);
  EXPECT_THAT(cluster.acquire(kRival, kVm, 2min), granted());
}

TEST(Parking, ACrashOfTheDaemonOrTheHostAtAnyStepOfTheStopLosesNothing) {
  for (const bool host_dies : {false, true}) {
    for (const Point point : every_step(6)) {
      Parked cluster;
      cluster.clients(kHolder).crash_holder(kVm);
      cluster.upon(kHolder, point, [&] {
        host_dies ? cluster.kill_host(kHolder) : cluster.kill_daemon(kHolder, 100ms);
      });
      cluster.wait(20s);
      EXPECT_THAT(cluster.acquire(kRival, kVm), testing::Not(granted())) << point;
      cluster.bury(kHolder);
      EXPECT_EQ(cluster.lost(kRival).value().state, GuestState::kParked) << point;
      EXPECT_EQ(cluster.body(kRival, kVm), "xml") << point;
    }
  }
}

// Returns how the guest is listed once its host has died.
GuestState interrupt_a_start(bool as_it_settles, bool host_dies, Point point) {
  SCOPED_TRACE(testing::Message() << as_it_settles << host_dies << point);
  Parked cluster;
  cluster.clients(kHolder).crash_holder(kVm);
  cluster.wait(10s);
  EXPECT_TRUE(cluster.reopen());
  const auto& start = cluster.ask(kHolder, kVm, 10s);
  if (as_it_settles) {
    EXPECT_THAT(cluster.await(start), granted());
    cluster.start_settle(kHolder, kVm);
  }
  cluster.upon(kHolder, point, [&] {
    host_dies ? cluster.kill_host(kHolder) : cluster.kill_daemon(kHolder, 100ms);
  });
  cluster.wait(5s);
  cluster.bury(kHolder);
  EXPECT_EQ(cluster.body(kRival, kVm), "xml");
  const GuestState state = cluster.lost(kRival).value().state;

  // Once it has run elsewhere and been stopped, no item of it may be left.
  EXPECT_THAT(cluster.acquire(kRival, kVm, 1min), granted());
  cluster.release(kRival, kVm);
  cluster.wait(5s);
  EXPECT_EQ(cluster.lost(kWitness), std::nullopt);
  return state;
}

TEST(Parking, NorDoesOneAtAnyStepOfTheNextStart) {
  std::set<GuestState> ends;
  for (const bool as_it_settles : {false, true}) {
    for (const bool host_dies : {false, true}) {
      for (const Point point : every_step(6))
        ends.insert(interrupt_a_start(as_it_settles, host_dies, point));
    }
  }
  EXPECT_THAT(ends, testing::ElementsAre(GuestState::kLost, GuestState::kParked));
}

}  // namespace
}  // namespace tenure::sim
