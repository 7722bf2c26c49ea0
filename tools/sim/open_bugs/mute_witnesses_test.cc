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

// H55. Every watcher of the holder loses B as the snapshot is shown.
TEST_P(LoneWitnessesOfAFleet, HearFromAPeerThatWatchesOthersAtOnce) {
  cluster.hide(kHolder, {kC});
  cluster.wait(2min);
  ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
  cluster.wait_for_renewal(kHolder);
  cluster.wait(9500ms);
  HostNumber witness = kWitness;
  while (watches(witness, kHolder)) ++witness;
  for (HostNumber host = kRival; host < kHosts; ++host) {
    if (host != witness) cluster.hide(host, {kB});
  }
  EXPECT_TRUE(is_safe(show_a_snapshot(2min)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, LoneWitnessesOfAFleet, testing::Values(1));

}  // namespace
}  // namespace tenure::sim
