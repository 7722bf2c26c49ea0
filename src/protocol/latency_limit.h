#pragma once

#include <algorithm>

#include "base/time.h"

namespace tenure {

// While a majority of the disks answer in this time, no load resets a host with that expiry.
constexpr Duration latency_limit(Duration expiry) {
  return std::clamp<Duration>((expiry - 2s) / 14, 300ms, 2s);
}

}  // namespace tenure
