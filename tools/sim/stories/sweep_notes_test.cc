// A501. The note that ends a sweep is all that a host which lacks a disk learns of it.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

TEST(SweepNotes, ReachAHostThatLacksTheOnlyDiskThatTookOne) {
  LostStage cluster;
  cluster.hold_up_a_sweep();
  cluster.wait(3min - 1s);
  cluster.fail_sectors({kWitness}, {kB, kC}, {cluster.full_layout(kWitness).sweep_note()}, 1min);
  cluster.wait(1min);
  EXPECT_THAT(cluster.acquire(kRival, image_on(kB), 1min), granted());
}

}  // namespace
}  // namespace tenure::sim
