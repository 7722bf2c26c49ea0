#pragma once

#include <string_view>

#include "base/result.h"
#include "base/time.h"

namespace tenure {

// The least that a drain check lasts, unless the cluster is formatted for longer.
inline constexpr Duration kDrain = 2s;
inline constexpr Duration kMostDrain = 1min;

// What to add to a wait so that it is long enough by every clock. Clocks may differ by 0.1%, and
// this allows 0.25%.
constexpr Duration drift_allowance(Duration wait) { return wait / 400; }

// Chosen once, at format time. `expiry` and `fence` count from when the last renewal that a
// majority acknowledged was first sent.
struct Timers {
  Duration renew;
  Duration expiry;  // Holders are stopped.
  Duration fence;   // The host has been reset.
  std::chrono::seconds watchdog_most;
  std::chrono::seconds watchdog_least;
  Duration drain = kDrain;  // The least that a drain check lasts.

  // "default", "fast" or "patient".
  static Result<Timers> profile(std::string_view name);
  // Derives the rest as the profiles do.
  static Result<Timers> custom(Duration renew, Duration fence);

  Result<> check() const;

  // How long an observer waits to be sure that `fence` has passed on another host.
  Duration fence_with_drift() const { return fence + drift_allowance(fence); }
  // In that time each host renews, or is reset and its writes have had time to end.
  Duration time_to_settle() const { return fence_with_drift() + drain; }

  bool operator==(const Timers&) const = default;
};

}  // namespace tenure
