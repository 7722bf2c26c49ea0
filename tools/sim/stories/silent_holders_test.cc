// What answers say of a holder that has stopped renewing, and of one that cannot be ruled out.

#include "protocol/requests/silences.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

using testing::Not;

// In so large a fleet, most hosts never read each other's pulses.
TEST(SilentHolders, AreToldFromThoseWhosePulsesNobodyHereHasRead) {
  constexpr HostNumber kHolders = 8;
  Stage stage({.hosts = 140});
  const HostNumber asker = kHolders;
  for (HostNumber host = 0; host < kHolders; ++host)
    ASSERT_THAT(stage.acquire(host, fmt::format("vm-{}", host)), granted());
  stage.wait(1min);
  for (HostNumber host = 0; host < kHolders; host += 2) stage.kill_host(host);
  stage.wait(20s);

  for (HostNumber host = 0; host < kHolders; ++host) {
    const AcquireResult refusal = stage.acquire(asker, fmt::format("vm-{}", host));
    ASSERT_THAT(refusal, busy());
    EXPECT_EQ(refusal.silence.has_value(), !stage.up(host)) << refusal.reason;
  }
}

TEST(SilentHolders, LoseTheirLeasesWhenTheRefusalSaid) {
  Stage stage;
  ASSERT_THAT(stage.acquire(kHolder, "vm"), granted());
  stage.wait(1min);
  stage.wait_for_renewal(kHolder);
  stage.kill_host(kHolder);
  stage.wait(25s);

  const AcquireResult refusal = stage.acquire(kRival, "vm");
  EXPECT_THAT(refusal.reason, HasSubstr("silent for at least 25 s"));
  const Instant told = stage.now();
  ASSERT_THAT(stage.acquire(kRival, "vm", 2min), granted());
  EXPECT_NEAR(to_seconds(stage.now() - told), to_seconds(refusal.silence.value().moves_in), 2);
}

TEST(SilentHolders, AreNotThoseThatOnlyLackADisk) {
  Stage stage;
  ASSERT_THAT(stage.acquire(kHolder, "vm"), granted());
  stage.hide(kHolder, {kA});
  stage.hide(kRival, {kB});
  stage.wait(1min);
  EXPECT_THAT(stage.acquire(kRival, "vm").reason, Not(HasSubstr("silent")));
}

// Each host is asked once, as polling would keep its view fresh.
void expect_nobody_shown_as_silent(Stage& stage) {
  for (const HostNumber asker : stage.world.all_hosts()) {
    const ClusterStatus status = stage.view(asker, {"vm"});
    ASSERT_EQ(status.problem, "");
    for (const HostStatus& host : status.hosts) {
      ASSERT_FALSE(silence_after(host.silence, *status.timers))
          << host.name << " is shown " << to_seconds(host.silence) << " s behind";
    }
    stage.wait(1s);
  }
}

// P20.
TEST(SilentHosts, AreNotThoseThatRenewInSpareSlots) {
  Timers timers = kDefaultTimers;
  timers.drain = 1min;
  Stage stage({.hosts = 24, .timers = timers});
  stage.wait(2min);
  for (int bout = 0; bout < 2; ++bout) {
    stage.cut(stage.world.all_hosts(), {kA, kB, kC}, Cut::kErrors, 1s, Traffic::kWrites);
    stage.wait(2500ms);
  }
  stage.wait(15s);
  expect_nobody_shown_as_silent(stage);
}

TEST(SilentHosts, AreNotThoseOnSlowDisks) {
  for (const Duration latency : {450ms, 1000ms, 1900ms}) {
    SCOPED_TRACE(to_seconds(latency));
    Stage stage({.hosts = 24});
    stage.slow({kA, kB, kC}, {.latency = latency}, kForGood);
    stage.wait(2min);
    expect_nobody_shown_as_silent(stage);
  }
}

TEST(SilentHosts, AreShownOnSlowDisksToo) {
  Stage stage;
  stage.slow({kA, kB, kC}, {.latency = 1s}, kForGood);
  stage.wait(2min);
  const HostId dead = *stage.id_of(kHolder);
  stage.kill_host(kHolder);
  stage.wait(15s);
  const ClusterStatus status = stage.view(kRival, {"vm"});
  ASSERT_EQ(status.hosts.size(), 3);
  for (const HostStatus& host : status.hosts)
    EXPECT_EQ(silence_after(host.silence, *status.timers).has_value(), host.id == dead);
}

TEST(UnseenHolders, KeepANameFromBeingShownAsFree) {
  Stage stage;
  stage.wait(2min);
  stage.cut({kRival, kWitness}, {kA}, Cut::kErrors, kForGood);
  stage.hide(kHolder, {kB});
  stage.wait(5s);
  stage.crash_disk(kB, 10ms, 500ms);
  stage.wait(2min);
  ASSERT_THAT(stage.await(stage.ask(kRival, {.lease = "new", .wait = 10s, .names_disk = false})),
              Not(granted()));

  const LeaseStatus lease = stage.view(kWitness, {"new"}).leases.at(0);
  EXPECT_EQ(lease.state, LeaseStatus::State::kDraining);
  EXPECT_EQ(lease.undrained, DiskSet().set(kA));
}

}  // namespace
}  // namespace tenure::sim
