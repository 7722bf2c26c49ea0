#pragma once

#include <CLI/App.hpp>

#include "config/config.h"
#include "config/misread_words.h"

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

// The same, with a minus sign if need be.
inline CLI::Validator signed_decimal() {
  const auto drop_zeros = [](std::string& text) {
    const size_t sign = text.starts_with('-') || text.starts_with('+') ? 1 : 0;
    std::string digits = text.substr(sign);
    std::string error = decimal()(digits);
    text.replace(sign, std::string::npos, digits);
    return error;
  };
  return {drop_zeros, ""};
}

// A transform for sizes, such as 4GiB.
inline CLI::Validator size_in_bytes() {
  const auto to_bytes = [](std::string& text) {
    const std::optional<uint64_t> bytes = parse_size(text);
    if (!bytes) return '"' + text + "\" is not a size, such as 4GiB";
    // Other tools take a bare number for MiB, and the unit may be the next word.
    if (*bytes != 0 && text.find_first_not_of("0123456789 ") == std::string::npos)
      return '"' + text + "\" needs a unit in the same word, as in 4GiB or 4096MiB";
    text = std::to_string(*bytes);
    return std::string();
  };
  return {to_bytes, ""};
}

// Use it in place of App::parse, which would misread some words.
inline void parse_words(CLI::App& app, const std::vector<std::string>& words) {
  if (const Result<> sound = check_words(app, words); !sound)
    throw CLI::ValidationError(sound.error());
  app.parse(std::vector(words.rbegin(), words.rend()));  // It takes them last first.
}

// For a flag that is bound to no variable. Its count includes --flag=false.
inline bool is_on(const CLI::App& command, const std::string& flag) {
  return command.count(flag) > 0 && command.get_option(flag)->as<bool>();
}

// Adds --socket, for the daemon's socket.
inline void add_socket_option(CLI::App& command, Config& config, const std::string& description) {
  command.add_option("--socket", config.socket, description)
      ->type_name("PATH")
      ->envname("TENURE_SOCKET")
      ->capture_default_str();
}

}  // namespace tenure
