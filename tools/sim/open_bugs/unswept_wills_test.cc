// journal/bugs/T425.md

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

TEST(UnsweptWill, HoldsUpNoNewName) {
  LostStage cluster;
  cluster.hold_up_a_sweep();
  EXPECT_THAT(cluster.acquire(kRival, image_on(kC), 1min), granted());
}

}  // namespace
}  // namespace tenure::sim
