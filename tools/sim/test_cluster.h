#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <iostream>

#include "sim/story.h"

namespace tenure::sim {

using Outcome = AcquireResult::Outcome;

inline const Timers kDefaultTimers = *Timers::profile("default");
// The longest that a failover may take with those.
inline const Duration kFailover = kDefaultTimers.fence + 3s;
// For stories that act between two renewals: one every 10 s, an expiry of 38 s, and a fence of 44
// s.
inline const Timers kRareRenewals = *Timers::custom(10s, 44s);

// Lets a TestCluster make its world before its story.
struct OwnsWorld {
  World world;
};

// A story whose hosts have all joined, and which must end with every check intact.
// With TENURE_TRACE set, it prints its trace, and each disk request too if that is "io".
// TENURE_SEED_SHIFT is added to its seed, which shows whether a story passes by luck.
// TENURE_SIM_CACHE gives it tiny groups, so that its hosts use the cache.
class TestCluster : public OwnsWorld, public Story {
 public:
  explicit TestCluster(Setup setup = {}) : OwnsWorld{World(with_environment(setup))}, Story(world) {
    EXPECT_TRUE(world.with_no_wait_to_join([this] { return start_all(); }));
  }
  ~TestCluster() { EXPECT_THAT(failures(), testing::IsEmpty()); }

 private:
  static Setup with_environment(Setup setup) {
    if (const char* shift = std::getenv("TENURE_SEED_SHIFT")) setup.seed += std::stoull(shift);
    if (std::getenv("TENURE_SIM_CACHE") != nullptr && !setup.layout().has_cache())
      setup.grouping = kTinyGroups;
    if (std::getenv("TENURE_TRACE") != nullptr)
      setup.tracing = {&std::cout, std::getenv("TENURE_TRACE") == std::string_view("io")};
    return setup;
  }
};

}  // namespace tenure::sim
