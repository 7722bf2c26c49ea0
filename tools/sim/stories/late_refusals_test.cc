// journal/bugs/R701.md and R720.md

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

// Each request has waited for another part of the host's probation.
TEST(LateRefusals, ARequestIsAnsweredThoughTheDisksStallAsItsHostJoins) {
  TestCluster cluster({.hosts = 1, .disks = 3});
  cluster.kill_host(0);
  cluster.world.start(0, {});
  cluster.when(0, Moment::kJoin, [&](DiskNumber) { cluster.stall({0, 1, 2}, 5s); });
  for (int i = 0; i < 1000 && !cluster.id_of(0); ++i) {
    cluster.ask(0, fmt::format("vm-{}", i));
    cluster.wait(110ms);
  }
  ASSERT_TRUE(cluster.id_of(0));
  cluster.wait(20s);
  EXPECT_EQ(cluster.resets(), 0);
}

}  // namespace
}  // namespace tenure::sim
