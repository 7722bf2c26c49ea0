// T905. How long a lease counts as kept, for the alert on that.

#include "protocol/kept_by_mount.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(KeptLeases, AreTimedOnlyOnceTheirMountsHaveGone) {
  Stage cluster;
  const Generation generation = cluster.acquire(kHolder, "vm").generation;
  Daemon& daemon = cluster.world.boot(kHolder)->daemon();
  const auto seconds_after_a_minute = [&](const std::string& what) {
    daemon.process().run([&] { daemon.node().keep_until("vm", generation, what); });
    cluster.wait(1min);
    return to_seconds(daemon.node().vitals().leases.longest_kept);
  };
  EXPECT_EQ(seconds_after_a_minute("/dev/sda" + std::string(kKeptByMount)), 0);
  EXPECT_NEAR(seconds_after_a_minute("its writes"), 60, 1);
}

}  // namespace
}  // namespace tenure::sim
