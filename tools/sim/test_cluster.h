#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <iostream>

#include "protocol/time_to_ripen.h"
#include "sim/breaches.h"
#include "sim/story.h"
#include "sim/world/no_ripening.h"

namespace tenure::sim {

using Outcome = AcquireResult::Outcome;

inline const Timers kDefaultTimers = *Timers::profile("default");
// The longest that a failover may take with those.
inline const Duration kFailover = kDefaultTimers.fence + 3s;
// What a grant takes while its host lacks a disk.
inline const Duration kRipe = time_to_ripen(kDefaultTimers);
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
// TENURE_SIM_CACHE gives it tiny groups, so that its hosts use the cache, unless it chooses its
// own.
class TestCluster : public OwnsWorld, public Story {
 public:
  explicit TestCluster(Setup setup = {}) : OwnsWorld{World(with_environment(setup))}, Story(world) {
    EXPECT_TRUE(start_all());
    if (is_given_a_cache(setup)) await_the_cache();
  }
  ~TestCluster() { expect_none(failures()); }

 private:
  static bool is_given_a_cache(const Setup& setup) {
    return std::getenv("TENURE_SIM_CACHE") != nullptr && setup.grouping == Grouping() &&
           !setup.layout().has_cache();
  }
  // Hosts of several groups boot as a crowd, and join before they trust the disks. They read the
  // table until one has audited the pages and the others have heard of it, which is after the end
  // of most stories.
  void await_the_cache() {
    const auto is_audited = [this] {
      return world.context().reached.contains("cache: audited the pages");
    };
    EXPECT_TRUE(world.run_until(is_audited, 10min));
    wait(4 * world.setup().timers.renew);
  }
  static Setup with_environment(Setup setup) {
    if (const char* shift = std::getenv("TENURE_SEED_SHIFT")) setup.seed += std::stoull(shift);
    if (is_given_a_cache(setup)) setup.grouping = kTinyGroups;
    if (std::getenv("TENURE_TRACE") != nullptr)
      setup.tracing = {&std::cout, std::getenv("TENURE_TRACE") == std::string_view("io")};
    return setup;
  }
};

}  // namespace tenure::sim
