// What the list of cordons costs a host that follows it.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(Cordons, LeaveSlowDisksTimeToSayWhoHoldsALease) {
  Stage cluster({.hosts = 6});
  cluster.reboot(kRival, {.follows_cordons = true});
  ASSERT_THAT(cluster.acquire(kHolder, "vm"), granted());
  cluster.wait(1min);
  cluster.slow({kA, kB, kC}, {.latency = 2200ms}, kForGood);
  int unanswered = 0;
  for (int turn = 0; turn < 100; ++turn) {
    cluster.wait(25s);
    unanswered += cluster.view(kRival, {"vm"}).problem.empty() ? 0 : 1;
  }
  // Disks this slow leave up to one in seven unanswered anyway.
  EXPECT_LE(unanswered, 25);
}

}  // namespace
}  // namespace tenure::sim
