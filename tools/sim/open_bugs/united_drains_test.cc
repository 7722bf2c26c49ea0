// H53. A daemon of 0.2.0 has united a stray's drains with a blind claimant's verdict.

#include "sim/stories/outranked_claimants.h"

namespace tenure::sim {
namespace {

class SucceededClaimant : public ClaimantsBesideTheLastRelease {
 public:
  explicit SucceededClaimant(uint64_t seed) : ClaimantsBesideTheLastRelease(seed) {}

  void TestBody() override {
    cluster.world.start(kHolder, {.host_id = id});
    ASSERT_TRUE(cluster.joins(kHolder));
    mend_as_the_last_release(cluster, id);
    cluster.kill_daemon(kWitness, 100ms);
    cluster.wait(1s);
    EXPECT_THAT(cluster.acquire(kWitness, image_on(kB), 2min), testing::Not(granted()));
  }
};

// With most seeds a host happens to drain B for another reason.
TEST(SucceededClaimants, AreDrainedBesideTheLastRelease) {
  for (uint64_t seed = 1; seed <= 60 && !HasFailure(); ++seed) SucceededClaimant(seed).TestBody();
}

}  // namespace
}  // namespace tenure::sim
