#pragma once

#include <CLI/App.hpp>

#include "config/config.h"

namespace tenure {

// Adds --config, and makes parsing `command` load the file into `config`. CLI11 sets options in the
// order of their adding, so one that is added later and bound to a field overrides the file.
// `source` is as in load_config.
inline void add_config_option(CLI::App& command, Config& config,
                              BadKeys bad_keys = BadKeys::kRefuse, std::string* source = nullptr) {
  const auto load = [&command, &config, bad_keys, source](const std::string& path) {
    // CLI11 also forces this on the subcommands that were not given, and before it prints help.
    if (!command.parsed()) return;
    for (const CLI::App* app = &command; app != nullptr; app = app->get_parent()) {
      if (app->get_help_ptr()->count() > 0) return;
    }
    Result<Config> loaded =
        load_config(path.empty() ? std::nullopt : std::optional(path), bad_keys, source);
    if (!loaded) throw CLI::ConfigError(loaded.error());
    config = std::move(*loaded);
  };
  command
      .add_option_function<std::string>(
          "--config", load, "The settings (default: " TENURE_CONFIG_FILE "). Options override them")
      ->type_name("FILE")
      ->envname("TENURE_CONFIG")
      ->force_callback();
}

// A transform for whole numbers. CLI11 would read 010 as octal, and an empty word as 0.
inline CLI::Validator decimal() {
  const auto drop_zeros = [](std::string& text) {
    if (text.empty() || text.find_first_not_of("0123456789") != std::string::npos)
      return '"' + text + "\" is not a whole number in decimal digits";
    while (text.size() > 1 && text[0] == '0') text.erase(0, 1);
    return std::string();
  };
  return {drop_zeros, ""};
}

// Adds --socket, for the daemon's socket.
inline void add_socket_option(CLI::App& command, Config& config, const std::string& description) {
  command.add_option("--socket", config.socket, description)
      ->type_name("PATH")
      ->envname("TENURE_SOCKET")
      ->capture_default_str();
}

}  // namespace tenure
