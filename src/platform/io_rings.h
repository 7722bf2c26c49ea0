#pragma once

// The io_uring rings that nobody has open any more.
//
// A process exits without waiting for its ring's direct writes. It queues the ring's teardown for a
// kernel worker, which stays in that job until the last request has ended. /proc tells any user
// which workqueue each worker is serving, though not whose ring it has.

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace tenure::io_rings {

enum class Worker : uint8_t {
  kOther,
  kTakingWork,  // It is awake and has no job yet, so one may be queued.
  kTearingDown,
};

// From a kernel thread's /proc/PID/stat, and the kernel's release.
Worker classify(std::string_view stat, const char* release);

// False in a PID namespace, or if /proc hides other users' processes.
bool visible();

// Blocks until every teardown that was queued before the call has ended.
Result<> await_teardowns();

}  // namespace tenure::io_rings
