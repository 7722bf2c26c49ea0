// journal/bugs/T424.md and T702.md

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(LoneNewcomer, IsGrantedALongDeadHoldersLeaseAtOnce) {
  Stage cluster;
  cluster.acquire(kHolder, "vm");
  cluster.kill_host(kHolder);
  cluster.wait(1min);
  cluster.kill_host(kWitness);

  cluster.reboot(kRival);
  cluster.wait(1s);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), granted());
}

TEST(LoneNewcomer, IsGrantedOnTimeAfterAPowerLossWithAnArrayDown) {
  Stage cluster;
  cluster.kill_disk(kA);
  cluster.wait(2min);
  for (const HostNumber host : {kHolder, kWitness}) cluster.kill_host(host);
  cluster.reboot(kRival, {.host_id = cluster.id_of(kRival)});
  const Instant started = cluster.now();
  ASSERT_THAT(cluster.acquire(kRival, image_on(kB), 2min), granted());
  EXPECT_LT(to_seconds(cluster.now() - started), to_seconds(kFailover));
}

}  // namespace
}  // namespace tenure::sim
