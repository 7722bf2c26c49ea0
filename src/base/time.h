#pragma once

#include <chrono>

namespace tenure {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

// One host's monotonic clock. Its readings mean nothing on another host.
struct HostClock {};
using Time = std::chrono::time_point<HostClock, Duration>;

// The time of day. It may be wrong by any amount, and leap either way.
using WallTime = std::chrono::sys_time<Duration>;

inline constexpr Time kNever = Time::max();
// Not the very least, so that subtracting a wait from it cannot wrap round to the far future.
inline constexpr Time kLongAgo{Duration::min() / 4};

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace tenure
