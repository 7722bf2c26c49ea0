#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim::late_returns {

inline constexpr uint32_t kHosts = 20;

// Every host but the holder asks for a lease each second.
inline void overload(Stage& cluster, Duration length) {
  for (const Instant end = cluster.now() + length; cluster.now() < end; cluster.wait(1s)) {
    for (HostNumber host = 1; host < kHosts; ++host) {
      const std::string name = fmt::format("job-{}-{}", host, (end - cluster.now()) / 1s);
      cluster.ask(host, {.lease = name, .wait = 30s, .hold = 10ms});
    }
  }
}

inline size_t resets_on_a_crowded_array(Grouping grouping, uint64_t seed = 1) {
  Stage cluster({.seed = seed, .hosts = kHosts, .grouping = grouping});
  cluster.wait(1min);
  cluster.wait_for_renewal(kHolder);
  cluster.wait(900ms);
  cluster.kill_daemon(kHolder, 29800ms);
  cluster.stall({kC}, 40s);
  cluster.slow({kA}, {.latency = 75ms, .iops = 2.5 * kHosts}, 40s);
  overload(cluster, 35s);
  cluster.wait(1min);
  return cluster.resets();
}

}  // namespace tenure::sim::late_returns
