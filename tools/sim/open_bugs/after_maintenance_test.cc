// What a maintenance forgets.

#include "protocol/node_lease.h"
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

// A616.
TEST(DeadNodes, CanBeFencedAfterAMaintenanceOfDisksThatWereNotRestored) {
  Stage cluster;
  const std::string name = cluster.world.boot(kHolder)->options().name;
  const Ask node{.lease = node_lease_of(name), .value = std::string(kOnATrialWatchdog)};
  ASSERT_THAT(cluster.await(cluster.ask(kHolder, node)), granted());
  cluster.wait(10s);
  ASSERT_TRUE(maintain(cluster));
  cluster.world.start(kRival);
  ASSERT_TRUE(cluster.joins(kRival));
  const Result<> fenced = cluster.command(
      [&](auto done) { cluster.clients(kRival).fence_for_certain(name, true, done); });
  EXPECT_TRUE(fenced) << fenced.error();
}

}  // namespace
}  // namespace tenure::sim
