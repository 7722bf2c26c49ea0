// T700. With a disk away, only connections that are a fence time old can prove a silence.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(YoungConnections, LetAFencedHostsLeaseMoveWithinTenSeconds) {
  Stage cluster;
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA)), granted());
  cluster.wait(1min);
  for (const HostNumber host : cluster.world.all_hosts()) cluster.kill_daemon(host, 10ms);
  cluster.wait(3s);
  cluster.kill_disk(kC);
  cluster.clients(kWitness).fence(cluster.world.boot(kHolder)->options().name, [](auto) {});
  const Instant ordered = cluster.now();
  ASSERT_THAT(cluster.acquire(kRival, image_on(kA), 2min), granted());
  EXPECT_LE(to_seconds(cluster.now() - ordered), 10);
}

}  // namespace
}  // namespace tenure::sim
