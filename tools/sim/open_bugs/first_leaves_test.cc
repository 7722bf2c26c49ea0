// journal/bugs/T420.md

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(FirstLeave, HidesNoGrantOfADaemonThatRestartsOntoYoungSnapshots) {
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) {
    Stage stage({.seed = seed, .hosts = 4});
    stage.wait(1min);
    stage.slow({kC}, {.latency = 40ms}, kForGood);
    stage.wait(1s + seed % 20 * 100ms);
    stage.kill_daemon(kRival, 10ms);
    for (const DiskNumber disk : {kA, kB})
      stage.divert({kRival}, disk, stage.contents(disk), kForGood);
    stage.wait(kReconnect);
    // The simulator objects if both are granted.
    stage.acquire(kRival, "vm", 20s);
    stage.wait(500ms);
    stage.acquire(kHolder, "vm");
  }
}

}  // namespace
}  // namespace tenure::sim
