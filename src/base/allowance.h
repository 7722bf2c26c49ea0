#pragma once

#include <algorithm>

#include "base/time.h"

namespace tenure {

// Allows `burst` things at once, and then one for each `interval`.
class Allowance {
 public:
  constexpr Allowance(int burst, Duration interval)
      : interval_(interval), depth_(burst * interval) {}

  bool take(Time now) {
    const Time paid_until = std::max(paid_until_, now) + interval_;
    if (paid_until > now + depth_) return false;
    paid_until_ = paid_until;
    return true;
  }

 private:
  Duration interval_;
  Duration depth_;
  Time paid_until_ = kLongAgo;
};

}  // namespace tenure
