// T865. A host has joined blind, and the array that returns shows a verdict on its epoch.

#include "sim/stories/repeated_epochs.h"

namespace tenure::sim {
namespace {

struct FencedStrays : RepeatedEpochs {
  FencedStrays() : RepeatedEpochs(1) {}
};

TEST_F(FencedStrays, AreNotSaidToBeNoLiveHosts) {
  lose([&] { judge_the_holder(); });
  cluster.world.start(kWitness);
  ASSERT_TRUE(cluster.joins(kWitness));
  std::optional<Result<>> answer;
  cluster.clients(kWitness).fence(cluster.world.boot(kRival)->options().name,
                                  [&](Result<> done) { answer = std::move(done); });
  ASSERT_TRUE(cluster.world.run_until([&] { return answer.has_value(); }, 5min));
  if (*answer) {
    EXPECT_FALSE(cluster.up(kRival));
  } else {
    EXPECT_THAT(answer->error(), HasSubstr("no order was given"));
  }
}

}  // namespace
}  // namespace tenure::sim
