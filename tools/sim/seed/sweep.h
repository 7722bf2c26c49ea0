#pragma once

#include <functional>
#include <map>
#include <string>

#include "sim/seed/seed.h"

namespace tenure::sim {

struct SweepOptions {
  uint64_t from = 0;
  uint64_t count = 1000;
  uint32_t jobs = 1;
  bool luns = false;
  bool only_races = false;
  uint64_t most_failures = 20;  // No more seeds are started after this many.
};

struct Totals {
  uint64_t seeds = 0;
  uint64_t failed = 0;
  Duration simulated{};
  uint64_t grants = 0;
  uint64_t joins = 0;
  uint64_t resets = 0;
  uint64_t image_writes = 0;
  std::map<std::string, uint64_t> reached;  // How many seeds reached each branch.
};

// Runs a range of seeds on several threads. `each` runs after every seed, one call at a time.
Totals sweep(const SweepOptions& options,
             const std::function<void(uint64_t seed, const SeedResult&, const Totals&)>& each);

// The seed that this thread is running, for the message after a crash.
std::optional<uint64_t> seed_in_progress();

}  // namespace tenure::sim
