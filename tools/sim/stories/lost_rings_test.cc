// The winner of a watched lease must ring its bell again if that write may have been lost.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// Hosts of a cluster this large read each other's records only every minute or two.
constexpr uint32_t kManyHosts = 150;

void expect_each_leader_to_be_heard_of(const std::function<void(Stage&, HostNumber)>& fault) {
  Stage stage({.hosts = kManyHosts});
  stage.clients(kWitness).watch("e");
  stage.wait(1s);
  const std::optional<LeaseStatus>& told = stage.clients(kWitness).watches().at("e").log.last();
  for (HostNumber leader = 3; leader < 5; ++leader) {
    stage.wait(7s);
    const Story::Call& call = stage.campaign(leader, "e");
    stage.when(leader, Moment::kGrant, [&, leader](DiskNumber) { fault(stage, leader); });
    ASSERT_THAT(stage.await(call), granted());
    const Instant won = stage.now();
    ASSERT_TRUE(stage.world.run_until([&] { return told->holder.has_value(); }, 30min));
    EXPECT_LT(to_seconds(stage.now() - won), 8) << "seconds until the watcher heard";
    ASSERT_TRUE(stage.release(leader, "e"));
  }
}

TEST(LostRings, ALeaderWhoseWritesFailForAMomentIsHeardOfOnceItHasRecovered) {
  expect_each_leader_to_be_heard_of(
      [](Stage& stage, HostNumber host) { stage.cut({host}, {kA, kB, kC}, Cut::kErrors, 100ms); });
}

TEST(LostRings, ALeaderWhoseDaemonRestartsIsHeardOfOnceItHasResumed) {
  expect_each_leader_to_be_heard_of([](Stage& stage, HostNumber host) {
    stage.cut({host}, {kA, kB, kC}, Cut::kLoseRequests, 50ms);
    stage.world.context().timeline.after(10ms, [&stage, host] { stage.kill_daemon(host, 100ms); });
  });
}

}  // namespace
}  // namespace tenure::sim
