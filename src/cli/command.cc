#include "cli/command.h"

#include <CLI/CLI.hpp>
#include <charconv>

#include "base/time.h"
#include "config/option.h"

namespace tenure::cli {
namespace {

class UsageWithOperands : public CLI::Formatter {
 public:
  explicit UsageWithOperands(std::string operands) : operands_(std::move(operands)) {}
  std::string make_usage(const CLI::App* /*app*/, std::string name) const override {
    return fmt::format("Usage: {} [OPTIONS] {}\n", name, operands_);
  }

 private:
  std::string operands_;
};

}  // namespace

void with_socket(CLI::App& command, Invocation& invocation,
                 std::function<int(const std::string&)> action) {
  with_config(command, invocation,
              [action = std::move(action)](const Config& config) { return action(config.socket); });
}

void with_chore(CLI::App& command, Invocation& invocation,
                std::function<Expected<std::string>(const std::string&)> chore) {
  add_json_flag(command);
  with_socket(command, invocation,
              [&invocation, chore = std::move(chore)](const std::string& socket) {
                refuse_dashes(invocation);
                const Expected<std::string> done = chore(socket);
                return done ? conclude(*done) : report(done.error());
              });
}

void with_config(CLI::App& command, Invocation& invocation,
                 std::function<int(const Config&)> action) {
  const auto config = std::make_shared<Config>();
  add_config_option(command, *config);
  add_socket_option(command, *config, "The daemon's socket");
  command.callback([&invocation, config, action = std::move(action)] {
    invocation.exit_code = action(*config);
  });
}

void add_json_flag(CLI::App& command, const std::string& description) {
  command.add_flag_callback("--json", speak_json, description)->trigger_on_parse();
}

void refuse_dashes(const Invocation& invocation) {
  if (!invocation.after_dashes.empty()) throw CLI::ExtrasError(invocation.after_dashes);
}

const CLI::Option* add_repeatable(CLI::App& command, const std::string& name,
                                  const std::string& type, const std::string& description) {
  return command.add_option(name)
      ->description(description + ". Repeatable")
      ->type_name(type)
      ->take_all();
}

void show_operands(CLI::App& command, std::string operands) {
  command.formatter(std::make_shared<UsageWithOperands>(std::move(operands)));
}

void allow_lease_names(CLI::App& command, std::string operands) {
  show_operands(command, std::move(operands));
  command.allow_extras();
  add_repeatable(command, "--lease", "NAME", "A name that looks like an option, as in --lease=-a");
}

std::vector<std::string> lease_names(const CLI::App& command, std::vector<std::string> more) {
  std::vector<std::string> names = command.remaining();
  for (const std::string& name : names) {
    if (name.starts_with('-')) throw CLI::ValidationError("unknown option " + name);
  }
  const auto& flagged = command.get_option("--lease")->results();
  names.insert(names.end(), flagged.begin(), flagged.end());
  names.insert(names.end(), more.begin(), more.end());
  return checked(std::move(names), check_lease_name);
}

// A path stands in for a lease's name, so the same rules hold.
std::vector<std::string> image_paths(const CLI::App& command, const std::string& option) {
  return checked(command.get_option(option)->results(), check_lease_name);
}

std::vector<std::string> checked(std::vector<std::string> names,
                                 Result<> (*check)(std::string_view)) {
  for (const std::string& name : names) {
    if (const Result<> sound = check(name); !sound) throw CLI::ValidationError(sound.error());
  }
  return names;
}

std::chrono::microseconds parse_seconds(const std::string& option, const std::string& text) {
  double seconds = 0;
  const char* const end = text.data() + text.size();
  const auto [last, error] = std::from_chars(text.data(), end, seconds);
  if (error != std::errc() || last != end || !(seconds >= 0)) {
    throw CLI::ValidationError(fmt::format("{} takes seconds, not \"{}\"", option, text));
  }
  return from_seconds(std::min(seconds, to_seconds(kWaitForever)));
}

}  // namespace tenure::cli
