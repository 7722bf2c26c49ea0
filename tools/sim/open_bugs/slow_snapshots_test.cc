// P24. Only every other pulse goes to the first slot, so a snapshot shows after four, not two.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(YoungSnapshots, AreNoticedAfterFourSecondsThoughTheDisksWereSlowLately) {
  for (Duration phase = 0s; phase < 4s; phase += 500ms) {
    Stage cluster({.timers = *Timers::profile("fast")});
    cluster.kill_host(kRival);
    cluster.wait(1min);
    cluster.slow({kA, kB, kC}, {.latency = 500ms}, 20s);
    cluster.wait(40s + phase);
    for (const DiskNumber disk : {kA, kB}) {
      cluster.begin_doubt(disk);
      cluster.divert({kRival}, disk, cluster.contents(disk), kForGood);
    }
    cluster.wait(4500ms);
    cluster.world.start(kRival);
    cluster.world.run_until([&] { return cluster.id_of(kRival).has_value(); }, 1s, 1ms);
    EXPECT_FALSE(cluster.id_of(kRival) &&
                 cluster.acquire(kRival, "vm").outcome == Outcome::kGranted)
        << to_seconds(phase);
  }
}

}  // namespace
}  // namespace tenure::sim
