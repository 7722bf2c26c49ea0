// Hosts hold back from overloaded disks, but not for long after the overload.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

Duration time_to_acquire(Stage& cluster, const std::string& lease) {
  const Instant asked = cluster.now();
  EXPECT_THAT(cluster.acquire(kHolder, lease, 1min), granted());
  return cluster.now() - asked;
}

TEST(Overload, IsForgottenOnceTheDisksAreQuickAgain) {
  for (const uint32_t hosts : {3, 100}) {
    SCOPED_TRACE(hosts);
    Stage cluster({.hosts = hosts});
    cluster.slow({kA, kB, kC}, {.latency = 1s}, 20s);
    for (const char* lease : {"a", "b"}) cluster.ask(kHolder, lease, 1min), cluster.wait(5s);
    cluster.ask(kHolder, "c", 1min);
    cluster.wait(11s);

    Duration waited{};
    for (int lease = 0; lease < 10; ++lease)
      waited += time_to_acquire(cluster, std::to_string(lease));
    // One rest at most, which is up to 18 s, and a short one.
    EXPECT_LT(waited, 20s);
    EXPECT_LT(time_to_acquire(cluster, "last"), 10ms);
  }
}

// Such as a crowd of hosts that join, and then ask for their leases.
TEST(Overload, ABriefOneCostsOnlyABriefRest) {
  Stage cluster({.hosts = 100});
  cluster.slow({kA, kB, kC}, {.latency = 400ms}, 2s);
  for (const char* lease : {"a", "b"}) time_to_acquire(cluster, lease);
  cluster.wait(500ms);

  Duration waited{};
  for (int lease = 0; lease < 10; ++lease)
    waited += time_to_acquire(cluster, std::to_string(lease));
  EXPECT_LT(waited, 2s);
}

// Every stall ends in a burst, as the hosts catch up.
TEST(Overload, AStallBeforeABriefOneDoesNotLengthenTheRest) {
  Stage cluster({.hosts = 100});
  cluster.wait(5s);
  cluster.when(kHolder, Moment::kReadSent, [&](auto) { cluster.stall({kA, kB, kC}, 20s); });
  ASSERT_GE(time_to_acquire(cluster, "a"), 20s);
  cluster.slow({kA, kB, kC}, {.latency = 400ms}, 1s);
  time_to_acquire(cluster, "b");
  cluster.wait(500ms);

  Duration waited{};
  for (int lease = 0; lease < 10; ++lease)
    waited += time_to_acquire(cluster, std::to_string(lease));
  EXPECT_LT(waited, 2s);
}

double tables_read(Stage& cluster) {
  double bytes = 0;
  for (const auto& disk : cluster.world.boot(kHolder)->daemon().node().vitals().disks)
    bytes += static_cast<double>(disk.traffic.reads.bytes);
  return bytes / kSectorBytes / cluster.layout().table().count;
}

// From how many disks a status reads the table, and the pulses, which are as large.
double copies_per_status(Stage& cluster, Duration pause) {
  constexpr int kCalls = 20;
  const double before = tables_read(cluster);
  for (int call = 0; call < kCalls; ++call) {
    cluster.view(kHolder, {"vm"});
    cluster.wait(pause);
  }
  return (tables_read(cluster) - before) / (2 * kCalls);
}

// As in a cluster that is stretched over sites.
TEST(Overload, ABallotReadsEachTableOnceThoughOneDiskIsFarQuicker) {
  constexpr int kAcquires = 20;
  Stage cluster({.hosts = 800});
  cluster.wait(5s);
  cluster.slow({kB, kC}, {.mib_s = 60}, 1min);

  const double before = tables_read(cluster);
  for (int lease = 0; lease < kAcquires; ++lease) {
    time_to_acquire(cluster, std::to_string(lease));
    cluster.wait(20ms);
  }
  EXPECT_LT(tables_read(cluster) - before, 3.5 * kAcquires);
}

// Small requests are still quick.
TEST(Overload, ABallotReadsEachTableOnceThoughEveryDiskIsSlowWithThem) {
  constexpr int kAcquires = 20;
  Stage cluster({.hosts = 100, .queue = disk::QueuePolicy::kTwoLane});
  cluster.wait(5s);
  cluster.slow({kA, kB, kC}, {.mib_s = 1}, 1min);

  const double before = tables_read(cluster);
  for (int lease = 0; lease < kAcquires; ++lease) {
    time_to_acquire(cluster, std::to_string(lease));
    cluster.wait(100ms);
  }
  EXPECT_LT(tables_read(cluster) - before, 3.5 * kAcquires);
}

// A status needs only a majority, and the third disk would answer no sooner.
TEST(Overload, AStatusReadsTwoDisksThoughOneDiskIsFarQuicker) {
  Stage cluster({.hosts = 800});
  cluster.wait(5s);
  cluster.slow({kB, kC}, {.mib_s = 60}, 2min);
  EXPECT_LT(copies_per_status(cluster, 3s), 2.3);
}

// The disk that has not been asked always looks the better one.
TEST(Overload, AStatusReadsTwoDisksThoughEveryDiskIsSlowWithThem) {
  Stage cluster({.hosts = 100, .queue = disk::QueuePolicy::kTwoLane});
  cluster.wait(5s);
  cluster.slow({kA, kB, kC}, {.mib_s = 1}, 1min);
  EXPECT_LT(copies_per_status(cluster, 100ms), 2.5);
}

// The holder has never written its area on C, and the rival's B has only just fallen silent.
TEST(Overload, AnAreaIsReadFromTheOneDiskThatBothHostsReach) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Stage cluster({.seed = seed});
    cluster.wait(5s);
    cluster.hide(kHolder, {kC});
    ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
    cluster.wait(10ms);
    cluster.hide(kRival, {kB});
    const Instant asked = cluster.now();
    const Story::Call& call = cluster.ask(kRival, "vm");
    EXPECT_THAT(cluster.await(call), busy());
    EXPECT_LT(call.returned - asked, Link::kLongestLag + 100ms) << seed;
  }
}

// Renewals share the connections, and would wait behind a read of every host's area.
TEST(Overload, AHostReadsOnlyAFewAreasAtOnce) {
  constexpr uint32_t kHosts = 100;
  constexpr Duration kLatency = 20ms;
  Stage cluster({.hosts = kHosts});
  for (HostNumber host = 1; host < kHosts; ++host) cluster.acquire(host, std::to_string(host));
  cluster.slow({kA, kB, kC}, {.latency = kLatency, .jitter = 0us}, 1min);

  std::vector<Instant> sent;
  for (uint32_t nth = 1; nth <= 3 * kHosts; ++nth)
    cluster.when(kHolder, Moment::kReadSent, [&](auto) { sent.push_back(cluster.now()); }, nth);
  for (HostNumber host = 1; host < kHosts; ++host) cluster.ask(kHolder, std::to_string(host));
  cluster.wait(1min);

  // Twelve turns, each of which may ask every disk, and the host's other business.
  constexpr size_t kMostAtOnce = 40;
  ASSERT_EQ(sent.size(), 3 * kHosts);
  for (size_t i = kMostAtOnce; i < sent.size(); ++i)
    ASSERT_GE(sent[i] - sent[i - kMostAtOnce], kLatency) << "read " << i;
}

}  // namespace
}  // namespace tenure::sim
