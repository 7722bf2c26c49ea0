#pragma once

#include <algorithm>
#include <atomic>
#include <cstddef>
#include <vector>

#include "disk/clock.h"

namespace tenure::disk {

// Keeps any drain check from passing before every abandoned write has landed.
//
// A check takes 2 s, and an answer may take 0.5 s to be seen. So a check begun after a write was
// abandoned needs an answer given at least 1.5 s after that. The write is due within kLatest, and
// no worker answers while any worker is more than kMaxLag behind, be it starved or stuck in I/O.
//
// No check spans a stall longer than kLongStall, but one can begin 0.5 s before its end. So the
// writes may be put off until kLatestAfterStall after that end.
class DrainGuard {
 public:
  static constexpr Span kLatest = 900ms;
  static constexpr Span kMaxLag = 500ms;
  static constexpr Span kLongStall = 1200ms;
  static constexpr Span kLatestAfterStall = 450ms;

  DrainGuard(size_t workers, Instant now) : done_until_(workers) {
    for (auto& done : done_until_) done = now;
  }

  // The worker has seen every hang-up before `until`, and landed every write due before it.
  void report(size_t worker, Instant until) { done_until_[worker] = until; }

  bool may_answer(Instant now) const {
    return std::ranges::all_of(done_until_,
                               [&](const auto& done) { return done.load() + kMaxLag >= now; });
  }

 private:
  std::vector<std::atomic<Instant>> done_until_;
};

}  // namespace tenure::disk
