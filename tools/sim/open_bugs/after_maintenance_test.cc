// What a maintenance forgets.

#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

bool maintain(Stage& cluster) {
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  return Maintainer(cluster.world, kWitness, {}).await();
}

// A611.
TEST(AbsentHosts, CanBeCordonedAfterAMaintenance) {
  Stage cluster;
  const std::string name = cluster.world.boot(kHolder)->options().name;
  ASSERT_TRUE(maintain(cluster));
  cluster.world.start(kRival, {.follows_cordons = true});
  ASSERT_TRUE(cluster.joins(kRival));
  cluster.wait(10s);
  Daemon& daemon = cluster.world.boot(kRival)->daemon();
  std::string outcome = "no answer";
  const auto done = [&](const Chore<>& set) { outcome = set ? "" : set.error().reason; };
  daemon.process().run([&] { daemon.node().set_cordon(name, true, [] { return true; }, done); });
  cluster.wait(1min);
  EXPECT_EQ(outcome, "");
}

}  // namespace
}  // namespace tenure::sim
