// T802. A host leaves during a stall that outlasts its expiry.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

TEST(LateLeaves, GetNoHostResetInAStall) {
  for (const Duration after : {1000ms, 5000ms, 29000ms, 31000ms, 33500ms}) {
    LostStage cluster;
    cluster.run_guest(kHolder, "vm", "x");
    cluster.wait_for_renewal(kHolder);
    cluster.stall({kA, kB, kC}, kForGood);
    cluster.clients(kHolder).release("vm");
    cluster.wait(after);
    Daemon& daemon = cluster.world.boot(kHolder)->daemon();
    bool has_left = false;
    daemon.process().run([&] { EXPECT_TRUE(daemon.leave([&] { has_left = true; })); });
    cluster.wait(kFailover);
    EXPECT_TRUE(has_left) << to_seconds(after);
    EXPECT_FALSE(cluster.reset_at(kHolder)) << to_seconds(after);
  }
}

}  // namespace
}  // namespace tenure::sim
