// An outage of nearly the whole 30 s is ridden out, whatever else was wrong before it or at its
// end.

#include "sim/stories/late_returns.h"

namespace tenure::sim {
namespace {

using namespace late_returns;

// R341
TEST(LateReturns, FindRoomOnACrowdedArray) { EXPECT_EQ(resets_on_a_crowded_array({}), 0); }

// S200 reset the host on every seed. A509 still does on one in four.
TEST(LateReturns, FindRoomOnAnArrayThatIsOwedPages) {
  size_t resets = 0;
  for (uint64_t seed = 1; seed <= 24; ++seed)
    resets += resets_on_a_crowded_array(kTinyGroups, seed);
  EXPECT_LE(resets, 10);
}

// R342
TEST(LateReturns, AreInTimeSoonAfterACrowdedSpell) {
  Stage cluster({.hosts = kHosts});
  cluster.kill_disk(kC);
  cluster.slow({kA, kB}, {.iops = 2 * kHosts}, 30s);
  overload(cluster, 35s);
  for (HostNumber host = 0; host < kHosts / 2; ++host, cluster.wait(500ms))
    cluster.hide(host, {kA, kB}, 29500ms);
  cluster.wait(1min);
  EXPECT_EQ(cluster.resets(), 0);
}

// T860
TEST(LateReturns, AreInTimeForADaemonThatStartedWhileAnswersWereLost) {
  Stage cluster({.hosts = kHosts, .speed = {.latency = 20ms}});
  cluster.wait(1min);
  for (HostNumber host = 0; host < kHosts / 2; ++host, cluster.wait(100ms)) {
    const Duration away = (host + 1) * 500ms;
    cluster.kill_daemon(host, away);
    cluster.upon(host, {Moment::kReadSent, 3},
                 [&] { cluster.cut({host}, {kA, kB, kC}, Cut::kLoseReplies, 29700ms - away); });
  }
  cluster.wait(1min);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
