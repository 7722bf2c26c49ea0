// journal/bugs/I50.md

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

TEST(I50, AGrantThatCameBeforeTheSweepEndsTheListingThoughItsHostDies) {
  LostStage cluster;
  cluster.run_and_stop_before_the_sweep();
  cluster.kill_host(kRival);
  cluster.wait(10min);
  EXPECT_THAT(cluster.names(kWitness), testing::IsEmpty());
}

}  // namespace
}  // namespace tenure::sim
