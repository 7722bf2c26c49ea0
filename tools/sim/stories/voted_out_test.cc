// Array A is lost, and its disk has been voted out. A second mishap then costs little.

#include "sim/stories/lost_stage.h"
#include "sim/stories/rings.h"

namespace tenure::sim {
namespace {

class WithoutA : public LostStage {
 public:
  enum class Loss { kDead, kHung };

  explicit WithoutA(Setup setup = {}, Loss loss = Loss::kDead) : LostStage(setup) {
    wait(2min);
    loss == Loss::kDead ? kill_disk(kA) : stall({kA}, kForGood);
    wait(5s);
    EXPECT_TRUE(remove_disk(kRival, kA));
  }

  void restart_b() {
    crash_disk(kB, 1ms, 1s);
    wait(1s + kReconnect);
  }
  // From `since`, in seconds.
  double time_to_grant(Ask request, Instant since) {
    request.wait = 10min;
    EXPECT_THAT(await(ask(kRival, std::move(request))), granted());
    EXPECT_EQ(resets(), expected_resets);
    return to_seconds(now() - since);
  }

  size_t expected_resets = 0;
  const Ask guest{.lease = image_on(kC)};
};

// P5, R301 and S160.
TEST(VotedOut, ARestartDelaysNoNewName) {
  for (const auto loss : {WithoutA::Loss::kDead, WithoutA::Loss::kHung}) {
    for (const bool is_mapped : {true, false}) {
      WithoutA cluster({}, loss);
      cluster.restart_b();
      EXPECT_LE(
          cluster.time_to_grant({.lease = image_on(kC), .names_disk = is_mapped}, cluster.now()),
          2);
    }
  }
}

// P5.
TEST(VotedOut, ARestartDelaysNoFailover) {
  for (Duration later = 1s; later <= 35s; later += 2s) {
    WithoutA cluster;
    ASSERT_THAT(cluster.acquire(kHolder, cluster.guest.lease), granted());
    const Instant died = cluster.now();
    cluster.kill_host(kHolder);
    cluster.wait(later);
    cluster.restart_b();
    EXPECT_LE(cluster.time_to_grant(cluster.guest, died), to_seconds(kFailover))
        << to_seconds(later);
  }
}

TEST(VotedOut, ARestartCostsABusyFleetFewReads) {
  constexpr HostNumber kHosts = 40;
  WithoutA cluster({.hosts = kHosts});
  cluster.crash_disk(kB, 1ms, 1s);
  // Each of these hosts leaves its claim on C alone, and is slow to write it to B.
  for (HostNumber host = kWitness; host < kHosts; host += 4) {
    cluster.ask(host, fmt::format("new-{}", host), 1min);
    cluster.hide(host, {kB}, 4s);
  }
  cluster.wait(1s);
  size_t reads = 0;
  cluster.world.array(kC).on_request = [&](const Request& request) {
    reads += request.kind == Request::Kind::kRead;
  };
  cluster.wait(3s);
  cluster.world.array(kC).on_request = nullptr;
  EXPECT_LT(reads, 9 * kHosts);
}

// O5.
TEST(VotedOut, LeasesMoveThoughASlowArrayRestartsEachMinute) {
  WithoutA cluster({.hosts = 20});
  ASSERT_THAT(cluster.acquire(kHolder, cluster.guest.lease), granted());
  cluster.slow({kB}, {.latency = 1900ms, .iops = 320, .mib_s = 2.5}, kForGood);
  cluster.wait(14s);
  cluster.crash_disk(kB, 1ms, 2s);
  cluster.wait(5s);
  const Instant died = cluster.now();
  cluster.kill_host(kHolder);
  const Story::Call& heir = cluster.ask(kRival, cluster.guest.lease, 10min);
  for (int minute = 0; minute < 3; ++minute) {
    cluster.wait(1min);
    cluster.crash_disk(kB, 1ms, 2s);
  }
  ASSERT_TRUE(heir.granted());
  EXPECT_LE(to_seconds(heir.returned - died), 60);
  EXPECT_EQ(cluster.resets(), 0U);
}

// R202. With a cache, a newcomer first waits 3 s for the missing disk.
TEST(VotedOut, ARestartDelaysNoJoin) {
  WithoutA cluster({}, WithoutA::Loss::kHung);
  cluster.kill_host(kRival);
  cluster.wait(2min);
  cluster.restart_b();
  cluster.world.start(kRival);
  EXPECT_TRUE(cluster.joins(kRival, 10s));
}

// R204. A restart may hide a restore of every disk, so it costs a lone survivor time in any case.
TEST(VotedOut, ALoneSurvivorsRestartCostsNoMoreThanWithEveryArray) {
  const auto failover = [](Stage& cluster) {
    EXPECT_THAT(cluster.acquire(kHolder, image_on(kC)), granted());
    cluster.wait_for_renewal(kHolder);
    const Instant died = cluster.now();
    cluster.kill_host(kHolder);
    cluster.wait(30s);
    cluster.kill_daemon(kRival, 10ms);
    cluster.wait(1s);
    EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 2min), granted());
    return to_seconds(cluster.now() - died);
  };
  Stage whole({.hosts = 2});
  whole.wait(2min);
  WithoutA cluster({.hosts = 2});
  EXPECT_LE(failover(cluster), failover(whole) + 0.5);
}

// R241.
TEST(VotedOut, ADeadHostsBadRecordHoldsUpNoAcquire) {
  WithoutA cluster({.hosts = 4});
  const Range record = record_of(cluster, kHolder);
  cluster.kill_host(kHolder);
  cluster.contents(kB).spoil(record.first);
  EXPECT_LE(cluster.time_to_grant(cluster.guest, cluster.now()), 2);
}

// K116.
TEST(VotedOut, TwoBadSlotsDelayNoFailover) {
  WithoutA cluster;
  ASSERT_THAT(cluster.acquire(kHolder, cluster.guest.lease), granted());
  const std::array bad{slot_of(cluster, kHolder, 4), slot_of(cluster, kHolder, 5)};
  const Instant died = cluster.now();
  cluster.kill_host(kHolder);
  cluster.wait(10ms);
  for (const SectorNo slot : bad) cluster.corrupt(kB, slot);
  EXPECT_LE(cluster.time_to_grant(cluster.guest, died), to_seconds(kFailover));
}

// K121.
TEST(VotedOut, AHostCanBeTheFirstBehindAGate) {
  WithoutA cluster({.grouping = {.group_size = 4, .gate_span = 8}, .ids = 100});
  cluster.reboot(kHolder, {.host_id = 12});
  EXPECT_TRUE(cluster.joins(kHolder, 5s));
}

// T425. Both disks that vote are read, so no grant needs a sweep.
TEST(VotedOut, AWillThatAwaitsItsSweepHoldsUpNoNewName) {
  WithoutA cluster;
  const Storage old = cluster.contents(kB);
  cluster.run_guest(kHolder, image_on(kB), "x");
  cluster.bury(kHolder);
  cluster.fail_sectors({kRival, kWitness}, {kB}, cluster.full_layout(kWitness).wills(), 5min);
  cluster.swap_disk(kB, old);
  cluster.kill_daemon(kRival, 1s);
  cluster.wait(2min);
  EXPECT_LE(cluster.time_to_grant(cluster.guest, cluster.now()), 2);
  EXPECT_THAT(cluster.names(kRival), testing::Contains(image_on(kB)));
}

// T700.
TEST(VotedOut, AFenceTakesTenSecondsJustAfterEveryDaemonRestarts) {
  WithoutA cluster;
  ASSERT_THAT(cluster.acquire(kHolder, cluster.guest.lease), granted());
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_daemon(host, 10ms);
  cluster.wait(3s);
  cluster.clients(kWitness).fence(cluster.world.boot(kHolder)->options().name, [](auto) {});
  cluster.expected_resets = 1;
  EXPECT_LE(cluster.time_to_grant(cluster.guest, cluster.now()), 10);
}

// T702. A daemon that starts waits a second for the last label.
TEST(VotedOut, AColdStartTakesASecondLongerThanWithEveryArray) {
  const auto cold_start = [](Stage& cluster) {
    for (const HostNumber host : {kHolder, kWitness}) cluster.kill_host(host);
    cluster.reboot(kRival, {.host_id = cluster.id_of(kRival)});
    const Instant started = cluster.now();
    EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 2min), granted());
    return to_seconds(cluster.now() - started);
  };
  Stage whole;
  whole.wait(2min);
  WithoutA cluster;
  EXPECT_LE(cold_start(cluster), cold_start(whole) + 1.5);
}

}  // namespace
}  // namespace tenure::sim
