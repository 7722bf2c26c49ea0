#pragma once

#include "sim/stories/stage.h"

namespace tenure::sim {

// Peers pass over C. The rival is moved to snapshots of A and B, and is frozen for a moment as it
// holds its claim back. The simulator objects if it is granted the lease, and the holder is too.
inline void freeze_a_host_on_young_snapshots(bool allows_no_wwid) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    Stage stage({.seed = seed, .hosts = 4, .allows_no_wwid = allows_no_wwid});
    stage.slow({kC}, {.latency = 40ms}, kForGood);
    stage.wait(10s + seed * 70ms);
    for (const DiskNumber disk : {kA, kB})
      stage.divert({kRival}, disk, stage.contents(disk), kForGood);
    stage.wait(kReconnect);
    const Story::Call& stray = stage.ask(kRival, "vm", 20s);
    stage.freeze_at(kRival, every_step(5)[seed % 20], 600ms);
    stage.await(stray);
    stage.acquire(kHolder, "vm");
  }
}

}  // namespace tenure::sim
