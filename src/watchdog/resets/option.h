#pragma once

#include <CLI/App.hpp>
#include <optional>
#include <string>

#include "config/moved_disks.h"

namespace tenure {

// The variable is the one that systemd sets for a unit's StateDirectory.
inline void add_state_dir_option(CLI::App& command, std::optional<std::string>& folder) {
  command
      .add_option("--state-dir", folder, "A local folder for notes on resets and on the cluster")
      ->type_name("PATH")
      ->envname("STATE_DIRECTORY");
}

}  // namespace tenure
