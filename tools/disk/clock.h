#pragma once

#include <chrono>

namespace tenure::disk {

using namespace std::chrono_literals;

using Clock = std::chrono::steady_clock;  // CLOCK_MONOTONIC.
using Instant = Clock::time_point;
using Span = Clock::duration;

inline Span span_of_seconds(double seconds) {
  return std::chrono::ceil<Span>(std::chrono::duration<double>(seconds));
}

}  // namespace tenure::disk
