#pragma once

// Questions that an operator asks when things are going wrong, so none waits for ever on a daemon
// that is frozen. Each has a connection of its own.

#include <functional>
#include <string>
#include <vector>

#include "base/result.h"
#include "tenure/types.h"
#include "wire/messages.h"

namespace tenure::cli {

Expected<Status> ask_status(const std::string& socket, std::vector<std::string> leases);
Expected<std::string> ask_metrics(const std::string& socket);
// Returns once the successor has renewed.
Expected<> ask_to_restart(const std::string& socket);

// Is told how many seconds have passed in silence, and says whether to wait for another.
using Patience = std::function<bool(int)>;
// Returns once the kernel has ended the writes that exited processes left with it.
Expected<> ask_to_flush(const std::string& socket, const wire::Written& written, bool succeeded,
                        const Patience& patience);

}  // namespace tenure::cli
