#pragma once

// The loads, which are alike for every system. Each client is a process.

#include <functional>
#include <nlohmann/json.hpp>

#include "bench/locks.h"

namespace tenure::bench {

struct Load {
  // Called in the client's own process, with its number.
  std::function<std::unique_ptr<Locks>(size_t)> connect;
  size_t clients = 1;
  LockNo locks = 150;
  double seconds = 3;
};

// The clients share the locks out, take them all at once and release them, over and over. Each
// round lasts from the first call to the last grant.
nlohmann::json time_rounds(const Load& load);
// Each client acquires and releases a lock of its own, over and over.
nlohmann::json time_pairs(const Load& load);
// Takes every lock, prints "held", and releases them once its input ends.
void hold(const Load& load);
// Fails if it can take the first lock.
void expect_refusal(const Load& load);
// The clients share the locks out, and take them from a dead holder.
void take_over(const Load& load);

}  // namespace tenure::bench
