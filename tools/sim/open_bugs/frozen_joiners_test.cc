// journal/bugs/T202.md

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(FrozenJoiner, GrantsNothingThroughSnapshotsThatAgedMeanwhile) {
  for (Duration phase = 50ms; phase < 1s && !HasFailure(); phase += 20ms) {
    Stage cluster({.hosts = 5, .disks = 5});
    cluster.kill_host(kRival);
    cluster.slow({3, 4}, {.latency = 40ms}, kForGood);
    cluster.wait(1min);
    for (const DiskNumber disk : {kA, kB, kC})
      cluster.divert({kRival}, disk, cluster.contents(disk), kForGood);
    cluster.world.start(kRival);
    cluster.wait(phase);
    cluster.freeze(kRival, Part::kDaemon, 6s);
    // The simulator objects if both are granted.
    cluster.acquire(kRival, "vm", 15s);
    cluster.acquire(kHolder, "vm", 1s);
  }
}

}  // namespace
}  // namespace tenure::sim
