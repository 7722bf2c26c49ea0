#pragma once

#include <ctime>

#include "base/time.h"

namespace tenure {

inline Duration read_clock(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec / 1000);
}

// This host's clock, which all its processes share. NTP neither steps nor slews it.
inline Time host_now() { return Time(read_clock(CLOCK_MONOTONIC_RAW)); }

// Counts time spent suspended too.
inline Duration boot_time() { return read_clock(CLOCK_BOOTTIME); }

}  // namespace tenure
