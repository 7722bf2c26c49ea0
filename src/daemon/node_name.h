#pragma once

// A cluster manager fences a machine by one name, and the loss of that name's node lease is the
// proof. If the machine came back from a crash under another name, that lease would stay lost, and
// every fence would succeed while it ran. So it keeps its name until it has left cleanly.

#include <optional>
#include <string>

#include "base/env.h"
#include "protocol/node.h"

namespace tenure {

// Gives a node that is about to join the name of its last boot, if that may have ended with its
// node lease, and has it save its own for the next.
void keep_to_the_node_name(Env& env, const std::optional<std::string>& state_dir,
                           bool has_a_real_watchdog, NodeConfig& node);

}  // namespace tenure
