#pragma once

#include <set>
#include <string>
#include <vector>

#include "sim/world/context.h"

namespace tenure::sim {

struct SeedOptions {
  Tracing tracing;
  bool luns = false;        // See put_on_luns.
  bool only_races = false;  // See CacheRaces.
};

struct SeedResult {
  std::vector<std::string> failures;
  std::set<std::string, std::less<>> reached;
  Duration simulated{};
  size_t grants = 0;
  size_t joins = 0;
  size_t resets = 0;
  size_t image_writes = 0;

  bool operator==(const SeedResult&) const = default;
};

// Picks a cluster, a load and faults from the seed, runs them, heals, and demands progress.
SeedResult run_seed(uint64_t seed, const SeedOptions& options);

}  // namespace tenure::sim
