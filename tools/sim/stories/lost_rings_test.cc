// The winner of a watched lease must ring its bell again if that write may have been lost.

#include "protocol/requests/bells.h"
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

// Three leases share a bell. The second's ring hides that of the first's new leader.
TEST(LostRings, OneThatIsHiddenBeforeTheReleaseIsSeenIsMadeUpFor) {
  std::vector<std::string> names;
  for (int number = 0; names.size() < 3; ++number) {
    const std::string name = std::to_string(number);
    if (Bells::bell_of(LeaseKey::of(name)) == 0) names.push_back(name);
  }
  Stage stage({.hosts = 5, .grouping = kTinyGroups});
  stage.wait(20s);
  ASSERT_THAT(stage.await(stage.campaign(kHolder, names[0])), granted());
  for (const std::string& name : names) stage.clients(kWitness).watch(name);
  stage.wait(30s);

  stage.hold_up(kWitness, {stage.layout().record(*stage.id_of(kHolder))}, Traffic::kAll);
  ASSERT_TRUE(stage.release(kHolder, names[0]));
  const Generation term = stage.await(stage.campaign(kRival, names[0])).generation;
  ASSERT_THAT(stage.await(stage.campaign(3, names[1])), granted());
  stage.wait(1500ms);
  stage.let_go(kWitness);
  stage.wait(2s);
  const auto& told = stage.clients(kWitness).watches().at(names[0]).log.last();
  EXPECT_EQ(told->holder.value_or(Holder()).generation, term);
}

}  // namespace
}  // namespace tenure::sim
