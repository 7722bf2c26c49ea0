// Z10. A judge hears only the disk that hides a host's renewals, and its witness's is slow.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

TEST(SlowWitness, SpeaksForAHostThatRidesOutACut) {
  for (int seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    Stage cluster({.seed = static_cast<uint64_t>(seed)});
    cluster.hide(kHolder, {kC});
    cluster.hide(kRival, {kB});
    cluster.wait(2min);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
    cluster.slow({kA, kC}, {.latency = seed % 2 == 0 ? 1500ms : 1ms}, kForGood);
    cluster.slow({kB}, {.latency = 2500ms}, kForGood);
    cluster.wait(1min);

    cluster.begin_doubt(kA);
    cluster.divert({kHolder}, kA, cluster.contents(kA), kForGood);
    const Story::Call& call = cluster.ask(kRival, image_on(kA), 5min);
    cluster.wait(1min);
    cluster.cut({kHolder}, {kB}, Cut::kErrors, 18s + seed % 25 * 400ms);
    cluster.await(call);
    EXPECT_TRUE(!call.granted() || cluster.reset_at(kHolder).value_or(kForever) < call.returned)
        << seed;
  }
}

// Its last pulse that the judge can read says that it has every disk.
void expect_no_early_verdict(bool rival_lacks_b) {
  for (int seed = 1; seed <= 60 && !testing::Test::HasFailure(); ++seed) {
    Stage cluster({.seed = static_cast<uint64_t>(seed)});
    if (rival_lacks_b) cluster.hide(kRival, {kB});
    cluster.wait(2min);
    ASSERT_THAT(cluster.acquire(kHolder, image_on(kA), 1min), granted());
    cluster.slow({kA, kC}, {.latency = seed % 2 == 0 ? 300ms : 1ms}, kForGood);
    cluster.slow({kB}, {.latency = 2500ms + seed % 3 * 1s}, kForGood);
    const Story::Call& call = cluster.ask(kRival, image_on(kA), 3min);
    cluster.wait(1min);

    cluster.begin_doubt(kA);
    cluster.divert({kHolder}, kA, cluster.contents(kA), kForGood);
    cluster.hide(kHolder, {kC});
    cluster.cut({kHolder}, {kB}, Cut::kErrors, 18s + seed * 200ms);
    cluster.await(call);
    EXPECT_TRUE(!call.granted() || cluster.reset_at(kHolder).value_or(kForever) < call.returned)
        << seed;
  }
}

TEST(SlowWitness, SpeaksForAHostThatHadADiskToSpare) { expect_no_early_verdict(true); }

TEST(SlowWitness, IsHeardThoughTheJudgeHasTheSlowDiskToo) { expect_no_early_verdict(false); }

}  // namespace
}  // namespace tenure::sim
