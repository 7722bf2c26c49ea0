// An outage of nearly the whole 30 s is ridden out, whatever else was wrong before it or at its
// end.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

constexpr uint32_t kHosts = 20;

// Every host but the holder asks for a lease each second.
void overload(Stage& cluster, Duration length) {
  for (const Instant end = cluster.now() + length; cluster.now() < end; cluster.wait(1s)) {
    for (HostNumber host = 1; host < kHosts; ++host) {
      const std::string name = fmt::format("job-{}-{}", host, (end - cluster.now()) / 1s);
      cluster.ask(host, {.lease = name, .wait = 30s, .hold = 10ms});
    }
  }
}

void expect_room_on_a_crowded_array(Grouping grouping) {
  Stage cluster({.hosts = kHosts, .grouping = grouping});
  cluster.wait(1min);
  cluster.wait_for_renewal(kHolder);
  cluster.wait(900ms);
  cluster.kill_daemon(kHolder, 29800ms);
  cluster.stall({kC}, 40s);
  cluster.slow({kA}, {.latency = 75ms, .iops = 2.5 * kHosts}, 40s);
  overload(cluster, 35s);
  cluster.wait(1min);
  EXPECT_EQ(cluster.resets(), 0);
}

// R341
TEST(LateReturns, FindRoomOnACrowdedArray) { expect_room_on_a_crowded_array({}); }

// S200
TEST(LateReturns, FindRoomOnAnArrayThatIsOwedPages) { expect_room_on_a_crowded_array(kTinyGroups); }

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
