// T1063. A call for several leases confirms its grants, which may have been defined by then.

#include "sim/stories/lost_stage.h"

namespace tenure::sim {
namespace {

void expect_a_confirmation_to_keep(LostStage& cluster, const std::string& body) {
  ASSERT_TRUE(cluster.finish(cluster.start<void>(
      kRival, [&](LostCalls& calls, auto done) { calls.confirm({"vm"}, kLongAgo, done); })));
  cluster.wait(5s);
  cluster.bury(kRival);
  EXPECT_EQ(cluster.body(kWitness, "vm"), body);
}

TEST(ConfirmedGrants, KeepTheDefinitionThatSettledTheirRescue) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "old");
  cluster.bury(kHolder);
  ASSERT_THAT(cluster.await(cluster.start_rescue(kRival, cluster.list(kRival).at(0))), granted());
  ASSERT_TRUE(cluster.define(kRival, "vm", "new"));
  expect_a_confirmation_to_keep(cluster, "new");
}

TEST(ConfirmedGrants, KeepTheDefinitionThatTheirRescueCopied) {
  LostStage cluster;
  cluster.run_guest(kHolder, "vm", "old");
  cluster.bury(kHolder);
  ASSERT_THAT(cluster.await(cluster.start_rescue(kRival, cluster.list(kRival).at(0))), granted());
  ASSERT_TRUE(cluster.finish(cluster.start_settle(kRival, "vm")));
  expect_a_confirmation_to_keep(cluster, "old");
}

}  // namespace
}  // namespace tenure::sim
