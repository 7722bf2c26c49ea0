// journal/bugs/T424.md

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

}  // namespace
}  // namespace tenure::sim
