// R240. Every disk loses a grant, and its holder runs on, cut off.

#include "sim/stories/restored_together.h"

namespace tenure::sim {
namespace {

class StatusOnProbation : public RestoredTogether {
 protected:
  void lose_a_grant() {
    cluster.wait(1min);
    cluster.wait_for_renewal(kRival);
    cluster.wait(50ms);
    take_copies();
    ASSERT_THAT(ask(kHolder, {}), granted());
    cluster.wait(5ms);
    restore(20s);
  }
  void expect_no_answer_until_the_holder_is_back() {
    for (const ClusterStatus& seen : {cluster.view(kRival, {"vm"}), cluster.view(kRival)}) {
      EXPECT_THAT(seen.problem, HasSubstr("older copies"));
      EXPECT_THAT(seen.leases, testing::IsEmpty());
    }
    cluster.wait(2min);
    EXPECT_EQ(cluster.holder_of("vm", kRival).value().id, cluster.id_of(kHolder));
  }
};
INSTANTIATE_TEST_SUITE_P(Disks, StatusOnProbation, testing::Values(1, 3));

TEST_P(StatusOnProbation, OfARunningHostCallsNoHeldLeaseFree) {
  lose_a_grant();
  expect_no_answer_until_the_holder_is_back();
}

TEST_P(StatusOnProbation, OfANewcomerCallsNoHeldLeaseFree) {
  lose_a_grant();
  cluster.reboot(kRival);
  cluster.wait(1s);
  expect_no_answer_until_the_holder_is_back();
}

}  // namespace
}  // namespace tenure::sim
