// K117. After a power loss, a host with a wrong date joins just after another.

#include "inspect/observer.h"
#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

void start_with_two_dates(Stage& cluster, Duration error) {
  cluster.wait(1min);
  const HostId own = *cluster.id_of(kRival);
  const HostId free = cluster.unused_id();
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
  cluster.world.context().wall_errors[kRival] = error;
  cluster.world.start(kHolder, {.host_id = free});
  cluster.wait(1s);
  cluster.world.start(kRival, {.host_id = own});
  ASSERT_TRUE(cluster.joins(kHolder));
}

TEST(LateLeaps, MakeNoRunningHostLookSilent) {
  for (const Duration error : {Duration(30s), Duration(std::chrono::years(5))}) {
    for (uint64_t seed = 1; seed <= 4; ++seed) {
      Stage cluster({.seed = seed});
      start_with_two_dates(cluster, error);
      Duration longest{};
      for (int look = 0; look < 150; ++look, cluster.wait(100ms)) {
        if (look == 5) cluster.world.start(kWitness);
        for (const HostNumber reader : {kRival, kWitness}) {
          if (!cluster.up(reader)) continue;
          for (const HostStatus& host : cluster.status(reader).value_or(ClusterStatus()).hosts) {
            if (host.id == cluster.id_of(kHolder)) longest = std::max(longest, host.silence);
          }
        }
      }
      EXPECT_GT(longest, 0s);
      EXPECT_LT(to_seconds(longest), 5) << seed;
    }
  }
}

// The holder is frozen for a moment, so that it has yet to follow.
TEST(LateLeaps, NorInStatusFromTheDisks) {
  Stage cluster;
  start_with_two_dates(cluster, std::chrono::years(5));
  cluster.freeze(kHolder, Part::kWholeHost, 4s);
  ASSERT_TRUE(cluster.joins(kRival));
  cluster.wait(100ms);
  Runtime& tool = cluster.world.start_tool(kWitness);
  inspect::Observer observer(tool.scheduler(), tool.disks());
  Status status;
  const auto look = [&]() -> Task<> { status = co_await observer.look({}); };
  Task<> looking = look();
  tool.process().run([&] { looking.start(); });
  cluster.wait(10s);
  tool.kill();
  const auto holder = std::ranges::find(status.hosts, *cluster.id_of(kHolder), &Status::Host::id);
  ASSERT_NE(holder, status.hosts.end());
  EXPECT_LT(holder->renewed_ago_s, 5);
}

}  // namespace
}  // namespace tenure::sim
