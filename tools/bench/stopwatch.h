#pragma once

// For the programs that scripts/bench-interfaces runs.

#include <fmt/core.h>

#include <ctime>
#include <string_view>

namespace tenure {

inline double seconds_on(clockid_t clock) {
  timespec now{};
  clock_gettime(clock, &now);
  return static_cast<double>(now.tv_sec) + static_cast<double>(now.tv_nsec) / 1e9;
}

// Prints the name, the time that the call took, and this thread's time on the processor.
template <typename Call>
auto timed(std::string_view name, Call call) {
  const double wall = seconds_on(CLOCK_MONOTONIC);
  const double cpu = seconds_on(CLOCK_THREAD_CPUTIME_ID);
  auto result = call();
  const double cpu_end = seconds_on(CLOCK_THREAD_CPUTIME_ID);
  fmt::print("{} {:.9f} {:.9f}\n", name, seconds_on(CLOCK_MONOTONIC) - wall, cpu_end - cpu);
  return result;
}

}  // namespace tenure
