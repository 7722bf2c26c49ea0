// journal/bugs/T261.md

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(UnansweredReleases, FreeALeaseThatIsInItsHostsWill) {
  Stage cluster({.hostility = {.numbers_luns = true}});
  cluster.await(cluster.ask(kHolder, {.lease = "vm"}));
  cluster.wait_for_renewal(kHolder);
  cluster.wait(900ms);
  cluster.cut({kHolder}, {kA, kB, kC}, Cut::kLoseReplies, 30s);
  cluster.release(kHolder, "vm", 1s);
  EXPECT_THAT(cluster.acquire(kRival, "vm"), granted());
}

}  // namespace
}  // namespace tenure::sim
