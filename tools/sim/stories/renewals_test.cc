// Renewals come first, whatever the load and however slow the disks.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// The longest that the host takes from one renewal to the next, of several.
Duration longest_interval(Stage& cluster, HostNumber host) {
  Duration longest{};
  cluster.wait_for_renewal(host);
  for (int count = 0; count < 4; ++count) {
    const Instant last = cluster.now();
    cluster.wait_for_renewal(host);
    longest = std::max(longest, cluster.now() - last);
  }
  return longest;
}

// The host takes and releases each of the leases, again and again.
void keep_asking(Stage& cluster, HostNumber host, const std::string& lease) {
  Ask ask{.lease = lease, .wait = 1min, .hold = 10ms};
  ask.done = [&cluster, host, lease](const AcquireResult&) {
    cluster.world.context().timeline.after({},
                                           [=, &cluster] { keep_asking(cluster, host, lease); });
  };
  cluster.clients(host).acquire(std::move(ask));
}

TEST(Renewals, KeepTimeInAFloodOfLocalAndRemoteAcquires) {
  Stage cluster({.hosts = 8, .timers = *Timers::profile("fast"), .speed = {.iops = 1000}});
  for (HostNumber host = 1; host < 8; ++host) {
    for (int lease = 0; lease < 200; ++lease) keep_asking(cluster, host, std::to_string(lease));
  }
  EXPECT_LT(longest_interval(cluster, 0), 2100ms);
  EXPECT_LT(longest_interval(cluster, 1), 2500ms);
}

TEST(Renewals, DoNotWaitForASlowThirdDisk) {
  Stage cluster;
  cluster.slow({kC}, {.latency = 3s, .jitter = 20s}, kForGood);
  EXPECT_LT(longest_interval(cluster, 0), 1100ms);
}

TEST(Renewals, ComeSoonerOnDisksThatAreSlowToReconnect) {
  Stage cluster({.timers = kRareRenewals});
  Connection& disk = cluster.world.boot(0)->daemon().connection(kB);
  disk.set_reconnection_lag(4s);
  EXPECT_LT(longest_interval(cluster, 0), 6100ms);
  disk.set_reconnection_lag(1min);
  EXPECT_GT(longest_interval(cluster, 0), 4900ms);
}

TEST(Renewals, AndStatusAreNotDelayedByHundredsOfWaiters) {
  Stage cluster;
  for (int lease = 0; lease < 800; ++lease) cluster.ask(kHolder, {std::to_string(lease)});
  cluster.wait(1s);
  for (int lease = 0; lease < 800; ++lease) cluster.ask(kRival, std::to_string(lease), 10min);

  EXPECT_LT(longest_interval(cluster, kRival), 1100ms);
  const Instant asked = cluster.now();
  EXPECT_EQ(cluster.view(kRival).leases.size(), 800);
  EXPECT_LT(cluster.now(), asked + 100ms);
}

TEST(Renewals, CountHoweverLateEveryAnswerIs) {
  for (const Duration latency : {400ms, 600ms, 1500ms, 3500ms, 6000ms}) {
    SCOPED_TRACE(to_seconds(latency));
    Stage cluster;
    cluster.acquire(kHolder, "vm");
    cluster.slow({kA, kB, kC}, {.latency = latency}, 10min);
    cluster.wait(10min);
    EXPECT_EQ(cluster.resets(), 0);
  }
}

// Each host's share of a disk is that of 800 hosts on one of 5,000 IOPS.
TEST(Renewals, DoNotQueueBehindTheProbesOfALongStall) {
  Stage cluster({.hosts = 80, .speed = {.iops = 500}});
  cluster.wait(1min);
  cluster.stall({kA, kB, kC}, 30s);
  cluster.wait(1min);
  EXPECT_EQ(cluster.resets(), 0);
}

// There is time for that write's answer and for the renewal, but not for a read between them.
TEST(Renewals, FollowAWriteThatWasCaughtInAStallAtOnce) {
  Stage cluster({.timers = kRareRenewals});
  cluster.wait_for_renewal(kHolder);
  cluster.wait(9900ms);
  cluster.stall({kA, kB, kC}, 25s);
  cluster.ask(kHolder, "vm");
  cluster.wait(20s);
  cluster.slow({kA, kB, kC}, {.latency = 1500ms}, 9s);
  cluster.wait(1min);
  EXPECT_FALSE(cluster.reset_at(kHolder));
}

TEST(Renewals, AreSentAgainJustBeforeTheExpiry) {
  for (Duration early = 10ms; early < kDefaultTimers.renew; early += 200ms) {
    Stage cluster;
    cluster.wait_for_renewal(kHolder);
    cluster.wait(kDefaultTimers.renew - early);
    cluster.hide(kHolder, {kA, kB, kC}, early + 31s);
    cluster.wait(1min);
    EXPECT_EQ(cluster.resets(), 0) << to_seconds(early);
  }
}

// Only a new probe shows that such a disk is back. A drain check must still fit after it.
TEST(Renewals, AreInTimeAfterAnswersWereLostForLong) {
  for (const auto& [profile, length] : {std::pair("default", 28500ms), {"fast", 14000ms}}) {
    const Timers timers = *Timers::profile(profile);
    for (Duration early = 10ms; early < timers.renew; early += timers.renew / 40) {
      SCOPED_TRACE(fmt::format("{}, {} s early", profile, to_seconds(early)));
      Stage cluster({.timers = timers});
      cluster.wait_for_renewal(kHolder);
      cluster.wait(timers.renew - early);
      cluster.cut({kHolder}, {kA, kB, kC}, Cut::kLoseReplies, early + length);
      cluster.ask(kHolder, "vm");
      cluster.wait(1min);
      EXPECT_EQ(cluster.resets(), 0);
    }
  }
}

TEST(Renewals, GoOnForGoodWithoutOneArray) {
  Stage cluster;
  cluster.acquire(kHolder, image_on(kA));
  cluster.stall({kC}, kForGood);
  cluster.wait(1h);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kA)), busy());
  EXPECT_EQ(cluster.resets(), 0);
}

TEST(Renewals, RideOutAStallOfEveryArrayOrElseTheHostsRejoinUnaided) {
  for (Duration stall = 5s; stall <= 60s; stall += 5s) {
    SCOPED_TRACE(to_seconds(stall));
    Stage cluster({.hostility = kHostile});
    cluster.acquire(kHolder, "vm");
    cluster.wait_for_renewal(kHolder);
    cluster.wait(990ms);
    cluster.stall({kA, kB, kC}, stall);
    cluster.wait(stall + 15s);

    ASSERT_EQ(cluster.up(kHolder), stall <= 30s);
    ASSERT_TRUE(cluster.start_all());
    EXPECT_EQ(cluster.acquire(kRival, "vm", 1min).outcome,
              stall <= 30s ? Outcome::kTimeout : Outcome::kGranted);
  }
}

TEST(Renewals, AndDrainChecksGetThroughAStormOnOverloadedDisks) {
  Stage cluster({.hosts = 100, .speed = {.iops = 2000, .mib_s = 10}});
  for (int lease = 0; lease < 50; ++lease) cluster.acquire(kHolder, std::to_string(lease));
  cluster.kill_host(kHolder);
  for (HostNumber host = 1; host < 100; ++host) {
    for (int lease = 0; lease < 50; ++lease) cluster.ask(host, std::to_string(lease), 2min);
  }
  cluster.wait(1min);

  size_t taken = 0;
  for (HostNumber host = 1; host < 100; ++host) taken += cluster.clients(host).holdings().size();
  EXPECT_EQ(taken, 50);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
