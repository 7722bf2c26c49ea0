// A few hosts on disks that are formatted for 2,000, so that their ballots use the cache.

#include <numeric>

#include "sim/stories/storm.h"

namespace tenure::sim {
namespace {

using testing::IsEmpty;

// Its leases have their images on the last array.
class LargeFormat : public OwnsWorld, public Story {
 public:
  explicit LargeFormat(HostNumber hosts, uint64_t seed = 1)
      : OwnsWorld{World({.seed = seed, .hosts = 2000})}, Story(world) {
    for (HostNumber host = 0; host < hosts; ++host) world.start(host, {});
    wait(1min);
  }
  ~LargeFormat() { EXPECT_THAT(failures(), IsEmpty()); }

  std::vector<std::string> new_names(size_t count) {
    std::vector<std::string> names;
    while (names.size() < count) {
      std::string name = fmt::format("vm-{}", next_name_++);
      if (judge::image_disk(name, 3) == kC) names.push_back(std::move(name));
    }
    return names;
  }
  // Returns the calls, by default once they have all ended. The hosts take turns.
  Calls churn(const Hosts& hosts, int rate, Duration length, Duration tail = 15s) {
    Calls calls;
    for (const std::string& name : new_names(rate * length / 1s)) {
      const HostNumber host = hosts[calls.size() % hosts.size()];
      calls.push_back(&ask(host, {.lease = name, .wait = 5s, .hold = 50ms}));
      wait(Duration(1s) / rate);
    }
    wait(tail);
    return calls;
  }
  // Ballots must now wait for the far disk, as one host has no other to share with the rest.
  void need_a_far_disk(Duration latency, Duration spread) {
    slow({kA}, {.latency = latency - spread / 2, .jitter = spread}, kForGood);
    cut({kWitness}, {kB}, Cut::kErrors, kForGood);
    wait(8s);
  }

 private:
  int next_name_ = 0;
};

size_t grants_among(const Calls& calls) {
  return std::ranges::count_if(calls, &Story::Call::granted);
}

// A large batch leaves the far disk behind, so its claims ripen. Their second round takes as long
// as the first.
const Duration kFarRipening = kRipe + 4600ms;

// K618
TEST(NeededFarDisk, CostsNoHostAFreeLease) {
  LargeFormat cluster(6);
  cluster.need_a_far_disk(480ms, 160ms);
  const Calls calls = cluster.churn({0, 0, 0, 1, 1, 1, 3, 4}, 40, 1min);
  EXPECT_EQ(grants_among(calls), calls.size());
}

// The silent disk still has the latency of its last answer, and the far one does not keep up.
TEST(NeededFarDisk, ServesAHostWhoseThirdDiskHasJustFallenSilent) {
  LargeFormat cluster(2);
  cluster.slow({kA}, {.latency = 2s}, kForGood);
  cluster.cut({kRival}, {kB}, Cut::kLoseRequests, kForGood);
  // Its pulses have gaps there, so it reads the table for the check-ins too.
  EXPECT_THAT(cluster.acquire(kRival, cluster.new_names(1).front(), 70s), granted());
}

TEST(NeededFarDisk, IsWaitedForOnlyAFewTimesByABatch) {
  LargeFormat cluster(6);
  cluster.need_a_far_disk(120ms, 100ms);
  Calls calls;
  for (const std::string& name : cluster.new_names(150))
    calls.push_back(&cluster.ask(kRival, name));
  cluster.wait(4600ms + kFarRipening);
  EXPECT_EQ(grants_among(calls), calls.size());
}

// K631. The promise is the fence time and 5 s.
TEST(NeededFarDisk, LeavesAFailoverWithinItsPromise) {
  for (const Duration latency : {100ms, 300ms, 500ms}) {
    SCOPED_TRACE(to_seconds(latency));
    LargeFormat cluster(8);
    const std::vector<std::string> names = cluster.new_names(150);
    for (const std::string& name : names) cluster.ask(kHolder, name);
    cluster.wait(5s);
    Calls calls;
    for (HostNumber host = 3; host < 8; ++host) {
      for (const std::string& name : names) calls.push_back(&cluster.ask(host, name, kLongWait));
    }
    cluster.need_a_far_disk(latency, latency * 4 / 5);
    cluster.wait_for_renewal(kHolder);
    cluster.kill_host(kHolder);
    cluster.wait(kDefaultTimers.fence + 5s + kFarRipening);
    EXPECT_EQ(grants_among(calls), names.size());
  }
}

// K619. The arrays have room for about 20 leases a second.
TEST(OverloadedCache, GoesOnGrantingWhileMostRequestsGiveUp) {
  LargeFormat cluster(12);
  cluster.slow({kA, kB, kC}, {.iops = 375, .mib_s = 8}, kForGood);
  const Calls calls = cluster.churn({0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11}, 60, 1min);
  EXPECT_TRUE(std::ranges::all_of(calls, [](auto* call) { return call->result.has_value(); }));
  EXPECT_GT(grants_among(calls), 15 * 60);
}

// X11. The arrays have room for about 80 leases a second.
TEST(OverloadedCache, RefusesTheRestAsTheirWaitsEndAndThenRecovers) {
  Hosts hosts(100);
  std::iota(hosts.begin(), hosts.end(), 0);
  LargeFormat cluster(hosts.size());
  cluster.slow({kA, kB, kC}, {.iops = 1400, .mib_s = 28}, kForGood);
  const Instant began = cluster.now();
  const Calls calls = cluster.churn(hosts, 250, 20s, 5s);
  const Calls later = cluster.churn(hosts, 10, 3s, 200ms);

  size_t on_time = 0;
  for (size_t i = 0; i < calls.size(); ++i) {
    on_time += calls[i]->result &&
               calls[i]->result->reason.starts_with("the disks are overloaded") &&
               calls[i]->returned < began + i * 4ms + 5100ms;
  }
  EXPECT_GT(grants_among(calls), 50 * 20);
  EXPECT_GT(on_time, (calls.size() - grants_among(calls)) * 3 / 4);
  EXPECT_EQ(grants_among(later), later.size());
}

}  // namespace
}  // namespace tenure::sim
