#pragma once

#include <sys/types.h>

#include <vector>

namespace tenure::lab {

std::vector<pid_t> children_of(pid_t parent);

// Signals all that descend from `root`, parents first, so that SIGSTOP outruns their forks.
void signal_descendants(pid_t root, int signal);

}  // namespace tenure::lab
