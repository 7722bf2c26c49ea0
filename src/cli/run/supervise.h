#pragma once

#include <functional>
#include <string>
#include <vector>

#include "tenure/canceller.h"
#include "tenure/types.h"

namespace tenure::cli {

struct Ending {
  int exit_code = 0;  // The command's, or 128 plus the signal that killed it.
  Writes writes = Writes::kEnded;
  bool left_running = false;       // A signal ended the wait for its background processes.
  bool had_grandchildren = false;  // If so, Linux may not have counted all their writes.
  bool changed_program = false;    // The command became another, as chroot and nsenter do.
};

// Runs `command`, passes signals on to it, and waits for it and all its descendants.
// Those signals are blocked before `started` runs, and stay blocked afterwards.
Ending supervise(std::vector<std::string> command, const std::function<void()>& started = [] {});

// Whether one of those signals has come since, and is still blocked.
bool signal_pending();

// From now on, those signals use the canceller that this returns.
const Canceller* cancel_on_signals();
// The last of them that has come since, or 0.
int cancelling_signal();

}  // namespace tenure::cli
