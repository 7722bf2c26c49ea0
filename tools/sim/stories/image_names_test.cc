// Hosts that begin to use their names for images.

#include "sim/stories/stage.h"

namespace tenure::sim {
namespace {

// Whether the host may use them, once it has been told.
using Answer = std::shared_ptr<std::optional<bool>>;

Answer ask_to_use(Stage& stage, HostNumber host, std::initializer_list<uint64_t> numbers) {
  NameSet names;
  for (const uint64_t number : numbers) names.add(number * 0x9e3779b97f4a7c15);
  const Answer answer = std::make_shared<std::optional<bool>>();
  stage.clients(host).agree_on_names(names, [answer](bool may) { *answer = may; });
  return answer;
}

bool await_answer(Stage& stage, const Answer& answer) {
  stage.world.run_until([&] { return answer->has_value(); }, 2min);
  return answer->value();
}

bool may_use(Stage& stage, HostNumber host, std::initializer_list<uint64_t> numbers) {
  return await_answer(stage, ask_to_use(stage, host, numbers));
}

TEST(ImageNames, OfTwoHostsThatDifferAndBeginAtOnceAtMostOneGoesOn) {
  for (Duration lead = 0us; lead < 10ms; lead += 500us) {
    Stage stage;
    stage.wait(1min);
    const Answer first = ask_to_use(stage, kHolder, {1});
    stage.wait(lead);
    const bool second = may_use(stage, kRival, {2});
    EXPECT_FALSE(await_answer(stage, first) && second);
    // One that was refused is in nobody's way.
    EXPECT_TRUE(may_use(stage, kWitness, {second ? 2U : 1U}));
  }
}

TEST(ImageNames, MayOnlyGrowWhileTheirHostLives) {
  Stage stage;
  EXPECT_TRUE(may_use(stage, kHolder, {1}));
  EXPECT_TRUE(may_use(stage, kRival, {1, 2}));
  EXPECT_FALSE(may_use(stage, kHolder, {2}));
  EXPECT_FALSE(may_use(stage, kHolder, {1, 3}));
  stage.kill_host(kRival);
  EXPECT_FALSE(may_use(stage, kHolder, {1, 3}));
  stage.wait(2min);
  EXPECT_TRUE(may_use(stage, kHolder, {1, 3}));
}

// T981. The simulator objects if a host spins.
TEST(ImageNames, AreStatedBetweenRarePulses) {
  for (Duration phase = 0s; phase < 5s; phase += 1s) {
    Stage stage;
    stage.slow({kA, kB, kC}, {.latency = 300ms}, kForGood);
    stage.wait(4min + phase);
    EXPECT_TRUE(may_use(stage, kHolder, {1}));
  }
}

}  // namespace
}  // namespace tenure::sim
