#pragma once

#include "sim/world/timeline.h"

namespace tenure::sim {

// The most by which two hosts' clocks may differ in rate.
inline constexpr double kMostDrift = 0.001;

// One boot's monotonic clock.
class Clock {
 public:
  Clock(Time origin, double rate) : origin_(origin), rate_(rate) {}

  Time read(Instant now) const { return origin_ + scale(now, rate_); }

  // The first instant at which the clock reads `time` or more.
  Instant instant_of(Time time) const {
    if (time == kNever) return kForever;
    if (time <= origin_) return {};
    Instant instant = scale(time - origin_, 1 / rate_) - 1us;
    while (read(instant) < time) ++instant;
    return instant;
  }

 private:
  static Duration scale(Duration span, double factor) {
    return Duration(static_cast<int64_t>(static_cast<double>(span.count()) * factor));
  }

  Time origin_;
  double rate_;
};

}  // namespace tenure::sim
