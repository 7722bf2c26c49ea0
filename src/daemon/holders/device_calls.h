#pragma once

// System calls that a stalled device may never let return.
//
// They run in a process of their own. A thread that is stuck on a device would hold up the daemon's
// exec or exit, and so get the host reset at the next restart.

#include <functional>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace tenure::device_calls {

struct Call {
  // It shares the daemon's memory, and may make only system calls.
  std::function<bool(const char* path)> make;
  std::string path;
};

// Hears how long the call for `path` has been asleep in the kernel, and says whether to go on
// without it. It is left to end by itself.
using GivesUp = std::function<bool(const std::string& path, Duration asleep)>;

// Makes them in order, and returns false at the first that does.
Result<bool> make_all(const std::vector<Call>& calls, const GivesUp& gives_up);

// Makes them all, and returns the paths of those that return false or stay asleep. The calls are
// questions, which do not wait for what holds up those of `make_all`.
Result<std::set<std::string>> ask_all(const std::vector<Call>& calls);

}  // namespace tenure::device_calls
