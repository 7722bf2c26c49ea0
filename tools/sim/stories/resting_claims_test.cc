// A ballot that gives way to a takeover must not keep its claim open meanwhile.

#include "sim/stories/takeover_stage.h"

namespace tenure::sim {
namespace {

TEST(RestingClaims, HoldUpNoHandover) {
  // Any quick answer ends the rest, so it tries several moments.
  for (Duration later = 0s; later < 5s; later += 500ms)
    DuringATakeover(later).expect_a_prompt_handover_past_a_claim({Moment::kWriteSent, 1});
}

// C is well again, but never so quick that this ends the rest. A ballot waits for it all the same.
TEST(RestingClaims, DoNotRestOnOneDiskOfThree) {
  constexpr HostNumber kDead = 3;
  for (Duration later = 0s; later < 5s; later += 500ms) {
    Stage stage({.hosts = 4, .timers = kRareRenewals, .speed = {.latency = 15ms}});
    ASSERT_THAT(stage.acquire(kDead, "other"), granted());
    stage.wait(1min);
    stage.wait_for_renewal(kDead);
    stage.kill_host(kDead);
    stage.slow({kC}, {.latency = 200ms}, 43s);
    stage.wait(43s);
    stage.slow({kC}, {.latency = 40ms}, kForGood);
    stage.wait(1s + later);
    const Generation generation = stage.acquire(kHolder, "vm").generation;
    stage.clients(kHolder).offer("vm", [](const auto&) {});
    const auto& start = stage.ask(kWitness, "free");
    stage.ask(kWitness, "vm");
    const auto& call = stage.ask(kRival, {.lease = "vm", .wait = 1min, .presents = generation});
    stage.wait(500ms);
    EXPECT_TRUE(call.granted()) << to_seconds(later);
    EXPECT_TRUE(start.granted()) << to_seconds(later);
  }
}

// A host has died while B and C were slow. Both are quick again, but count as slow until its
// takeover is over. One slower answer from C then has a ballot rest there, and only there.
TEST(RestingClaims, DoNotRestOnOneOfTwoDisksThatWereSlow) {
  constexpr HostNumber kDead = 3;
  for (const bool before_the_claim : {true, false}) {
    for (Duration later = 0s; later < 5s; later += 500ms) {
      Stage stage({.hosts = 4, .timers = kRareRenewals});
      ASSERT_THAT(stage.acquire(kDead, "other"), granted());
      stage.wait(1min);
      stage.wait_for_renewal(kDead);
      stage.kill_host(kDead);
      stage.slow({kB, kC}, {.latency = 200ms}, 43s);
      stage.wait(44s + later);
      const Generation generation = stage.acquire(kHolder, "vm").generation;
      stage.cut({kWitness}, {kC}, Cut::kHoldReplies, 30ms);
      if (before_the_claim) {
        stage.ask(kWitness, "another");
        stage.wait(40ms);
      }
      stage.clients(kHolder).offer("vm", [](const auto&) {});
      const auto& start = stage.ask(kWitness, "free");
      stage.ask(kWitness, "vm");
      const auto& call = stage.ask(kRival, {.lease = "vm", .wait = 1min, .presents = generation});
      stage.wait(500ms);
      EXPECT_TRUE(call.granted()) << to_seconds(later) << " s, " << before_the_claim;
      stage.wait(3s);
      EXPECT_TRUE(start.granted()) << to_seconds(later) << " s, " << before_the_claim;
    }
  }
}

}  // namespace
}  // namespace tenure::sim
