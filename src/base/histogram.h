#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/time.h"

namespace tenure {

// Counts durations, from a quick disk request to a wait for a failover.
struct Histogram {
  static constexpr std::array<Duration, 14> kBounds{500us, 1ms,   2500us, 5ms,    10ms, 25ms, 100ms,
                                                    250ms, 500ms, 1s,     2500ms, 10s,  30s,  120s};

  void add(Duration took) {
    ++counts[std::ranges::lower_bound(kBounds, took) - kBounds.begin()];
    sum += took;
  }

  // Those up to each bound and above the one before, and then those above them all.
  std::array<uint64_t, kBounds.size() + 1> counts{};
  Duration sum{};
};

}  // namespace tenure
