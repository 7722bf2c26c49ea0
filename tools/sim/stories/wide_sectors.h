#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim {

// Arrays with sectors of 4 KiB have the least bandwidth that the manual allows, and are overloaded.
inline void expect_no_reset_on_wide_sectors(uint32_t hosts, disk::QueuePolicy queue,
                                            uint64_t seed = 1) {
  Stage cluster({.seed = seed, .hosts = hosts, .queue = queue, .hostility = {.slot_bytes = 4096}});
  cluster.slow({kA, kB, kC}, {.latency = 300ms, .mib_s = hosts / 64.0}, kForGood);
  for (uint32_t job = 0; job < 1800; ++job) {
    cluster.ask(job % hosts, {.lease = fmt::format("job-{}", job), .wait = 30s, .hold = 10ms});
    if (job % 600 == 599) cluster.cut(cluster.world.all_hosts(), {kA, kB, kC}, Cut::kErrors, 2s);
    cluster.wait(100ms);
  }
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace tenure::sim
