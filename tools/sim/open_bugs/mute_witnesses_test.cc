// A peer hears the holder on an honest disk, but its pulses do not say so.

#include "sim/stories/last_release.h"
#include "sim/stories/lone_witnesses.h"

namespace tenure::sim {
namespace {

// H42.
TEST_P(TroubledWitness, IsBelievedIfItRunsTheLastRelease) {
  pulse_as_the_last_release(cluster, kWitness, *cluster.id_of(kWitness));
  cluster.wait(1min);
  EXPECT_TRUE(is_safe(show_a_snapshot()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, TroubledWitness, testing::Values(1));

class OutvotedWitness : public HiddenRenewals {
 protected:
  OutvotedWitness() : HiddenRenewals(3) {}
};

// H59. The holder's last pulse on A and C names all three disks.
TEST_P(OutvotedWitness, IsBelievedIfTheHolderLosesTwoDisksAtOnce) {
  cluster.hide(kRival, {kB});
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  cluster.hide(kHolder, {kC});
  EXPECT_TRUE(is_safe(show_a_snapshot()));
}

INSTANTIATE_TEST_SUITE_P(Seeds, OutvotedWitness, testing::Values(1));

}  // namespace
}  // namespace tenure::sim
