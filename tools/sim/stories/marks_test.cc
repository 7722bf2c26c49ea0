// What begins and ends the mark by which a guest's lease outlives its holder.

#include "protocol/guests.h"
#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

const std::string kVm = std::string(kGuestLeasePrefix) + "vm";

class Marked : public LostStage {
 public:
  enum By : uint8_t { kAnOperator, kItsArrival };

  explicit Marked(By by) : LostStage({.hosts = 4}) {
    const Generation generation = run_guest(kHolder, kVm, "xml");
    in_daemon(kHolder, [](LostCalls& calls) { std::ignore = calls.offer_room(HostFacts()); });
    wait(1s);
    EXPECT_TRUE(finish<void>(start<void>(kHolder, [&](LostCalls& calls, auto done) {
      by == kAnOperator ? calls.park(kVm, generation, true, done)
                        : calls.define(kVm, 0, {{.kind = "libvirt"}, "xml"}, done, {}, true);
    })));
  }

  void in_daemon(HostNumber host, const std::function<void(LostCalls&)>& call) {
    world.boot(host)->daemon().process().run([&] { call(node(host).lost()); });
    wait(1ms);
  }
  // The audit of `list` takes a lease whose holder has ended for one that must not be listed.
  LostLease lost(HostNumber host) {
    const Answered<LostList> list = finish<LostList>(
        start<LostList>(host, [](LostCalls& calls, auto done) { calls.list({}, done); }));
    return list.value().leases.at(0);
  }
};

// K776.
TEST(Marks, HostsThatBootWhileItsOwnRunsDoNotLetItsDeathStartIt) {
  Marked cluster(Marked::kAnOperator);
  cluster.clients(kHolder).crash_holder(kVm);
  for (const HostNumber host : {kRival, kWitness, HostNumber{3}}) {
    cluster.reboot(host);
    ASSERT_TRUE(cluster.joins(host));
  }
  cluster.wait(kFailover);
  cluster.bury(kHolder);
  EXPECT_EQ(cluster.lost(kRival).state, GuestState::kParked);
}

TEST(Marks, TwoThirdsThatBootAfterItsDeathAreEnough) {
  Marked cluster(Marked::kAnOperator);
  cluster.clients(kHolder).crash_holder(kVm);
  cluster.bury(kHolder);
  for (const HostNumber host : {kRival, kWitness}) {
    cluster.reboot(host);
    ASSERT_TRUE(cluster.joins(host));
  }
  cluster.wait(2 * kFailover);
  EXPECT_EQ(cluster.lost(kRival).state, GuestState::kLost);
}

// K779.
TEST(Marks, AGuestThatIsBeingParkedStaysListedWhileItIsPaused) {
  Marked cluster(Marked::kAnOperator);
  cluster.in_daemon(kHolder, [](LostCalls& calls) { calls.keep_listed(kVm, false); });
  cluster.clients(kHolder).offer(kVm, [](auto) {});
  cluster.wait(5s);
  cluster.bury(kHolder);
  EXPECT_EQ(cluster.lost(kRival).state, GuestState::kParked);
}

// K781.
TEST(Marks, AnUnparkOnAnotherHostIsNoFailedStart) {
  Marked cluster(Marked::kAnOperator);
  cluster.clients(kHolder).crash_holder(kVm);
  cluster.bury(kHolder);
  const LostLease parked = cluster.lost(kRival);
  const Generation rescue = cluster.await(cluster.start_rescue(kRival, parked)).generation;
  cluster.in_daemon(kRival,
                    [&](LostCalls& calls) { calls.note_failure(kVm, rescue, kWasUnparked); });
  cluster.release(kRival, kVm);
  cluster.wait(5s);
  const LostLease guest = cluster.lost(kWitness);
  EXPECT_EQ(guest.state, GuestState::kLost);
  EXPECT_EQ(guest.tries, 0);
  EXPECT_EQ(guest.host_name, parked.host_name);
}

// K732.
TEST(Marks, AnArrivalThatEndsKeepsItsLeaseAndIsLostIfItsHostDiesAtAnyStep) {
  for (const bool host_dies : {false, true}) {
    for (const Point point : every_step(6)) {
      Marked cluster(Marked::kItsArrival);
      cluster.clients(kHolder).crash_holder(kVm);
      cluster.upon(kHolder, point, [&] {
        host_dies ? cluster.kill_host(kHolder) : cluster.kill_daemon(kHolder, 100ms);
      });
      cluster.wait(20s);
      ASSERT_THAT(cluster.acquire(kRival, kVm), testing::Not(granted())) << point;
      cluster.bury(kHolder);
      EXPECT_EQ(cluster.lost(kRival).state, GuestState::kLost) << point;
      EXPECT_EQ(cluster.body(kRival, kVm), "xml") << point;
    }
  }
}

// K731.
TEST(Marks, OneThatTheHookSaysWasStoppedDoesNot) {
  Marked cluster(Marked::kItsArrival);
  cluster.clients(kHolder).crash_holder(kVm);
  cluster.wait(10s);
  cluster.in_daemon(kHolder,
                    [](LostCalls& calls) { calls.mark(kVm, 0, Defined::kNone, [](auto) {}); });
  EXPECT_THAT(cluster.acquire(kRival, kVm, 10s), granted());
}

}  // namespace
}  // namespace tenure::sim
