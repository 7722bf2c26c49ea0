#pragma once

#include <string>
#include <vector>

#include "tenure/types.h"

namespace tenure::cli {

struct Ending {
  int exit_code = 0;  // The command's, or 128 plus the signal that killed it.
  Writes writes = Writes::kEnded;
  bool left_running = false;  // A signal ended the wait for its background processes.
};

// Runs `command`, passes signals on to it, and waits for it and all its descendants.
// Those signals stay blocked afterwards.
Ending supervise(std::vector<std::string> command);

}  // namespace tenure::cli
