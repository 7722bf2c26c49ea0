#pragma once

// The settings that a daemon which takes over from another cannot apply.

#include <string>
#include <vector>

#include "config/config.h"
#include "protocol/node.h"

namespace tenure {

// Keeps what tenure-watchdog is taken to have read, in the environment, which reloads pass on. Call
// it before any thread starts.
void remember_feeders_settings(const Config& config);

// A sentence on each. `node` gets the name that the host has joined under.
std::vector<std::string> unapplied_settings(const Config& config, NodeConfig& node);

}  // namespace tenure
