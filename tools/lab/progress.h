#pragma once

#include <fmt/core.h>

#include <optional>

#include "lab/os/clock.h"

namespace tenure::lab {

// Tells whoever watches the run.
template <typename... Args>
void say(std::optional<Duration> time_zero, fmt::format_string<Args...> format, Args&&... args) {
  const std::string when = time_zero ? fmt::format("{:.1f} s", to_seconds(now() - *time_zero)) : "";
  fmt::print(stderr, "{:>9}  {}\n", when, fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace tenure::lab
