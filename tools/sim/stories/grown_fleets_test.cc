// T782. The spare IDs that a fleet has opened outlast a maintenance, and need no disk that is down.

#include "sim/stories/stage.h"
#include "sim/world/maintainer.h"

namespace tenure::sim {
namespace {

constexpr HostId kSpare = 12;

TEST(GrownFleets, KeepTheirIdsThroughAMaintenanceWhileAnArrayIsDown) {
  const std::array<MaintenanceOptions, 4> runs{{{},
                                                {.without = DiskSet().set(kC)},
                                                {.forget_lost = true},
                                                {.most_ids = 90, .will_sectors = 48}}};
  for (const MaintenanceOptions& options : runs) {
    SCOPED_TRACE(&options - runs.data());
    Stage cluster({.grouping = {.group_size = 4, .gate_span = 8}, .ids = 100});
    cluster.reboot(kHolder, {.host_id = kSpare});
    ASSERT_TRUE(cluster.joins(kHolder));
    for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_host(host);
    ASSERT_TRUE(Maintainer(cluster.world, kWitness, options).await());

    cluster.kill_disk(kC);
    cluster.world.start(kHolder, {.host_id = kSpare});
    cluster.world.start(kRival);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 2min), granted());
    EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 2min), granted());
    EXPECT_THAT(cluster.acquire(kRival, image_on(kA)), busy());
  }
}

}  // namespace
}  // namespace tenure::sim
