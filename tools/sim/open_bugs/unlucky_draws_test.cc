// The strict forms of stories that pass only on some seeds.

#include "sim/stories/unlucky_draws.h"

namespace tenure::sim {
namespace {

void until_one_fails(const std::function<void(uint64_t seed)>& story) {
  for (uint64_t seed = 1; seed <= 100 && !testing::Test::HasFailure(); ++seed) story(seed);
}

// A512.
TEST(UnluckyDraws, LetEveryHostJoinBesideASurvivorInFiveSeconds) {
  until_one_fails([](uint64_t seed) { expect_to_join_beside_a_survivor(20, seed, [](Story&) {}); });
}

// A502.
TEST(UnluckyDraws, ResetNoHostInAMinuteOfBreaks) {
  until_one_fails([](uint64_t seed) { expect_to_serve_through_breaks(40, seed); });
}

// R920.
TEST(UnluckyDraws, MoveTheLeaseOfAHostWithOneDiskOnTime) {
  until_one_fails([](uint64_t seed) {
    Stage cluster({.seed = seed});
    leave_a_blind_holder_one_disk(cluster);
    EXPECT_THAT(cluster.acquire(kRival, image_on(kA), kFailover), granted());
  });
}

// A513.
TEST(UnluckyDraws, MoveALeaseOnTimeBesideAStalledArray) {
  until_one_fails([](uint64_t seed) {
    Stage stage({.seed = seed, .hosts = 4, .hostility = kHostile});
    stage.wait(2min);
    die_with_unmarked_claims(stage);
    const Ask ask{
        .lease = image_on(kA), .wait = kFailover, .write_every = 500ms, .names_disk = false};
    EXPECT_THAT(stage.await(stage.ask(kRival, ask)), granted());
  });
}

}  // namespace
}  // namespace tenure::sim
