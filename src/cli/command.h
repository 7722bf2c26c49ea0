#pragma once

// What the subcommands share.

#include <CLI/App.hpp>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/names.h"
#include "base/result.h"
#include "cli/messages.h"
#include "config/config.h"
#include "tenure/client.h"

namespace tenure::cli {

struct Invocation {
  std::vector<std::string> before_dashes;  // The words before the first "--".
  std::vector<std::string> after_dashes;
  int exit_code = kOk;
};

// Each adds subcommands, whose callbacks set the exit code.
void add_format(CLI::App& app, Invocation& invocation);
void add_maintain(CLI::App& app, Invocation& invocation);
void add_run_and_elect(CLI::App& app, Invocation& invocation);
void add_who(CLI::App& app, Invocation& invocation);
void add_lost(CLI::App& app, Invocation& invocation);
void add_capacity(CLI::App& app, Invocation& invocation);
void add_guests(CLI::App& app, Invocation& invocation);
void add_top(CLI::App& app, Invocation& invocation);
void add_status(CLI::App& app, Invocation& invocation);
void add_events(CLI::App& app, Invocation& invocation);
void add_doctor(CLI::App& app, Invocation& invocation);
void add_adopt(CLI::App& app, Invocation& invocation);
void add_libvirt(CLI::App& app, Invocation& invocation);
void add_dump(CLI::App& app, Invocation& invocation);
void add_metrics(CLI::App& app, Invocation& invocation);
void add_cordons(CLI::App& app, Invocation& invocation);
void add_node(CLI::App& app, Invocation& invocation);
void add_drain(CLI::App& app, Invocation& invocation);
void add_parking(CLI::App& app, Invocation& invocation);
void add_serve(CLI::App& app, Invocation& invocation);
void add_chores(CLI::App& app, Invocation& invocation);  // disk repair, leave and restart

// Adds --config and --socket, and makes the subcommand run `action` with the daemon's socket.
// `action` checks its arguments before it connects, so that bad usage never looks like an outage.
void with_socket(CLI::App& command, Invocation& invocation,
                 std::function<int(const std::string&)> action);
// The same, for an action that needs the other settings too.
void with_config(CLI::App& command, Invocation& invocation,
                 std::function<int(const Config&)> action);
// The same with --json, for a `chore` that returns what to say if it succeeds.
void with_chore(CLI::App& command, Invocation& invocation,
                std::function<Expected<std::string>(const std::string&)> chore);
// It turns the messages on stderr into JSON too.
void add_json_flag(CLI::App& command, const std::string& description = "Print JSON lines");
// For a subcommand that takes nothing after "--".
void refuse_dashes(const Invocation& invocation);

// An option whose results() are its values just as they were given.
const CLI::Option* add_repeatable(CLI::App& command, const std::string& name,
                                  const std::string& type, const std::string& description);
// Lets `command` take lease names. CLI11's own lists would split a name such as "[a,b]".
// `operands` end the usage line of its help.
void allow_lease_names(CLI::App& command, std::string operands);
// Gives the end of its usage line.
void show_operands(CLI::App& command, std::string operands);
// These throw CLI11's errors for a bad name or number.
std::vector<std::string> lease_names(const CLI::App& command, std::vector<std::string> more = {});
// The values of an option that takes the paths of images.
std::vector<std::string> image_paths(const CLI::App& command, const std::string& option);
std::vector<std::string> checked(std::vector<std::string> names,
                                 Result<> (*check)(std::string_view));
std::chrono::microseconds parse_seconds(const std::string& option, const std::string& text);

}  // namespace tenure::cli
