#pragma once

#include <CLI/App.hpp>
#include <optional>
#include <string>

namespace tenure {

// The variable is the one that systemd sets for a unit's StateDirectory.
inline void add_state_dir_option(CLI::App& command, std::optional<std::string>& folder) {
  command.add_option("--state-dir", folder, "A local folder for the notes that explain a reset")
      ->type_name("PATH")
      ->envname("STATE_DIRECTORY");
}

}  // namespace tenure
