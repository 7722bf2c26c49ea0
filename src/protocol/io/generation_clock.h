#pragma once

#include <algorithm>
#include <utility>

#include "base/scheduler.h"
#include "protocol/types.h"

namespace tenure {

// A Lamport clock that also ticks once a microsecond. Hosts set theirs forward from each other's
// records, so even one that has been idle can guess a generation above all that have been used.
// A wrong guess costs a write. Only its order matters for safety, never how well it keeps time.
class GenerationClock {
 public:
  explicit GenerationClock(Scheduler& scheduler)
      : scheduler_(scheduler), set_at_(scheduler.now()) {}

  void observe(Generation seen, Time now) {
    const Generation ticked = value_ + std::max(now - set_at_, 0us).count();
    if (keeps_time_ && seen > ticked + kLeastLeap.count()) leapt_to_ = seen;
    value_ = std::max(seen, ticked);
    set_at_ = std::max(now, set_at_);
  }

  // Moves towards `floor`, by at most that much. Only the first call does anything.
  void leap_once(Generation floor, Generation most) {
    const Time now = scheduler_.now();
    keeps_time_ = true;
    if (!std::exchange(has_leapt_, true)) observe(std::min(floor, at(now) + most), now);
  }

  // It has caught up with the fleet's, so any further jump is a leap.
  void note_caught_up() { keeps_time_ = true; }
  // An earlier date may be more recent than it looks.
  Generation leapt_to() const { return leapt_to_; }

  Generation at(Time time) const { return value_ + (time - set_at_).count(); }

  // Above every value that it has returned or observed.
  Generation next() {
    observe(value_ + 1, scheduler_.now());
    return value_;
  }

 private:
  static constexpr Duration kLeastLeap = 2s;

  Scheduler& scheduler_;
  Generation value_ = 0;
  Time set_at_;
  Generation leapt_to_ = 0;
  bool keeps_time_ = false;
  bool has_leapt_ = false;
};

}  // namespace tenure
