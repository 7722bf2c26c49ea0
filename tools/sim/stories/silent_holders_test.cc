// What answers say of a holder that has stopped renewing, and of one that cannot be ruled out.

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

TEST(UnseenHolders, KeepANameFromBeingShownAsFree) {
  Stage stage;
  stage.wait(2min);
  stage.kill_disk(kA);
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
