#pragma once

#include <chrono>
#include <ctime>

namespace tenure {

// Counts time spent suspended too.
inline std::chrono::microseconds boot_time() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return std::chrono::seconds(now.tv_sec) + std::chrono::microseconds(now.tv_nsec / 1000);
}

}  // namespace tenure
