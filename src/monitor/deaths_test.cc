#include <gmock/gmock.h>

#include "monitor/metrics.h"

namespace tenure::monitor {
namespace {

TEST(DeadHosts, AreNamedForTenMinutesAfterTheirOwnFenceTime) {
  const HostFacts facts{};
  const Tallies tallies;
  const auto names_it_after = [&](Duration silence) {
    const HostStatus dead{.id = 2,
                          .name = "b",
                          .state = HostStatus::State::kDead,
                          .silence = silence,
                          .span = {624s, 626s}};
    const Vitals vitals{.cluster = Cluster{.timers = *Timers::profile("default")}};
    return as_metrics({facts, tallies, vitals, {dead}}).find("dead_host{") != std::string::npos;
  };
  EXPECT_TRUE(names_it_after(626s + 9min));
  EXPECT_FALSE(names_it_after(626s + 11min));
}

}  // namespace
}  // namespace tenure::monitor
