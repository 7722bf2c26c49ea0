#pragma once

#include "platform/clock.h"

namespace tenure {

// The clock for all that a client times. It runs at the rate of the daemon's, which NTP does not
// slew, and counts time spent suspended too. It is never ahead of when it returns.
inline Duration lease_time() {
  const Duration since_boot = boot_time();
  const Duration suspended = since_boot - read_clock(CLOCK_MONOTONIC);
  return read_clock(CLOCK_MONOTONIC_RAW) + suspended;
}

}  // namespace tenure
