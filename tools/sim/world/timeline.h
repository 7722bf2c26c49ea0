#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "base/time.h"

namespace tenure::sim {

// True time, from the start of the simulation. No host can read it.
using Instant = Duration;
inline constexpr Instant kForever = Instant::max();

using Step = std::function<void()>;

// Runs steps in order of time, and then in the order that they were added.
class Timeline {
 public:
  Instant now() const { return now_; }

  // A time in the past means now.
  void at(Instant when, Step step);
  void after(Duration delay, Step step) { at(now_ + delay, std::move(step)); }

  // Runs the next step that is due by `limit`. If there is none, moves to `limit` and says so.
  bool run_next(Instant limit);
  void clear();

 private:
  // The heap holds no steps, because small entries are much cheaper to move.
  struct Entry {
    Instant when;
    uint64_t order;
    uint32_t slot;

    bool operator<(const Entry& other) const {
      return when != other.when ? when > other.when : order > other.order;
    }
  };

  Instant now_{};
  uint64_t added_ = 0;
  std::priority_queue<Entry> heap_;
  std::vector<Step> slots_;
  std::vector<uint32_t> free_slots_;
};

}  // namespace tenure::sim
