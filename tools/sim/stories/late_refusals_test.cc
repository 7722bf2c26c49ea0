// journal/bugs/R701.md

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

// The clients' own check wants an answer within 15 s of the wait's end.
TEST(LateRefusals, ACallForAllOrNoneIsAnsweredThoughItsReceiptsStall) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "x");
  cluster.bury(kHolder);
  cluster.stall_receipts(kRival, 18s, [&] {
    cluster.clients(kRival).acquire_all({{.lease = "other"}, {.lease = "vm"}});
  });
  EXPECT_FALSE(cluster.reset_at(kRival));
}

}  // namespace
}  // namespace tenure::sim
