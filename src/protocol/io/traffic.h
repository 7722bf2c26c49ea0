#pragma once

#include "base/histogram.h"
#include "protocol/disk.h"

namespace tenure {

// What this host has asked of one disk. It is for metrics only.
struct Traffic {
  struct Direction {
    void add(uint32_t sectors, Duration took, bool failed) {
      if (failed) {
        ++failures;
        return;
      }
      latency.add(took);
      bytes += sectors * kSectorBytes;
    }

    Histogram latency;
    uint64_t bytes = 0;
    uint64_t failures = 0;
  };

  Direction reads;
  Direction writes;
  uint64_t disconnections = 0;
};

}  // namespace tenure
