#pragma once

// A fleet that waits for one host's leases.

#include "sim/stories/stage.h"

namespace tenure::sim {

using Calls = std::vector<const Story::Call*>;

inline constexpr Duration kLongWait = 10min;

class Storm : public Stage {
 public:
  Storm(Setup setup, int leases) : Stage(setup) {
    for (int lease = 0; lease < leases; ++lease) {
      names.push_back(fmt::format("vm-{}", lease));
      acquire(kHolder, names.back());
    }
  }

  Calls race(HostNumber first, HostNumber end, Duration wait = kLongWait) {
    Calls calls;
    for (HostNumber host = first; host < end; ++host) {
      for (const std::string& name : names) calls.push_back(&ask(host, name, wait));
    }
    return calls;
  }

  // Kills the host just after a renewal. Returns how long it took for so many calls to be granted.
  Duration fail_over(HostNumber host, const Calls& calls, size_t grants) {
    wait_for_renewal(host);
    kill_host(host);
    const Instant died = now();
    const auto is_new = [&](const Call* call) { return call->granted() && call->returned > died; };
    world.run_until([&] { return std::cmp_equal(std::ranges::count_if(calls, is_new), grants); },
                    2min, 100ms);
    return now() - died;
  }

  bool reached(const std::string& branch) { return world.context().reached.contains(branch); }

  std::vector<std::string> names;
};

// A small cluster that has a cache, on narrow arrays.
inline void expect_a_failover_with_a_cache(Duration limit, uint64_t seed = 1) {
  Storm storm({.seed = seed, .hosts = 200, .grouping = {.cache_above = 256}}, 150);
  ASSERT_TRUE(storm.layout().has_cache());
  const Calls calls = storm.race(1, 200);
  storm.wait(10s);
  storm.slow({kA, kB, kC}, {.iops = 1200, .mib_s = 24}, kForGood);

  EXPECT_LT(storm.fail_over(kHolder, calls, 150), limit);
  EXPECT_EQ(storm.resets(), 0);
}

// Each host has a backlog of other ballots, which keep a winner's claim waiting for seconds.
inline void expect_a_failover_under_overload(disk::QueuePolicy queue, uint64_t seed,
                                             Grouping grouping = {}) {
  constexpr uint32_t kHosts = 100;
  Storm storm({.seed = seed, .hosts = kHosts, .queue = queue, .grouping = grouping}, 20);
  const Calls calls = storm.race(1, kHosts);
  storm.wait(5s);
  storm.slow({kA, kB, kC}, {.iops = 625, .mib_s = 3}, kForGood);
  storm.wait_for_renewal(kHolder);
  storm.kill_host(kHolder);
  for (HostNumber turn = 0; turn < 55 * 200; ++turn) {
    storm.ask(1 + turn % (kHosts - 1), {.lease = fmt::format("job-{}", turn), .hold = 10ms});
    storm.wait(5ms);
  }

  EXPECT_EQ(std::ranges::count_if(calls, &Story::Call::granted), 20);
  EXPECT_EQ(storm.resets(), 0);
}

}  // namespace tenure::sim
