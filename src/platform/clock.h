#pragma once

#include <ctime>

#include "base/time.h"

namespace tenure {

// This host's clock, which all its processes share. NTP neither steps nor slews it.
inline Time host_now() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_RAW, &now);
  return Time(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec / 1000));
}

}  // namespace tenure
