#pragma once

#include "base/time.h"
#include "protocol/types.h"

namespace tenure {

// A renewal that a majority acknowledged in time.
struct Renewal {
  uint32_t number = 0;
  Time due;
  Time sent;
  Time acknowledged;
  DiskSet disks;  // Those that had acknowledged it by then.
};

}  // namespace tenure
