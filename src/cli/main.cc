#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <csignal>

#include "base/in_quotes.h"
#include "cli/command.h"
#include "config/option.h"

namespace {

// CLI11 does not say what it found in a subcommand's place.
std::optional<std::string> wrong_command(const CLI::App& app,
                                         const std::vector<std::string>& words) {
  const CLI::App* group = &app;
  for (auto word = words.begin(); group->get_require_subcommand_min() > 0; ++word) {
    const std::vector<const CLI::App*> commands = group->get_subcommands({});
    std::vector<std::string> names;
    names.reserve(commands.size());
    for (const CLI::App* command : commands) names.push_back(command->get_name());
    const std::string choice = fmt::format("one of {}", fmt::join(names, ", "));
    if (word == words.end()) return "name a command, " + choice;
    if (word->starts_with('-')) return "put options after the command, " + choice;
    const auto found = std::ranges::find(names, *word);
    if (found == names.end())
      return fmt::format("{} is not a command: use {}", tenure::in_quotes(*word), choice);
    group = commands[found - names.begin()];
  }
  return std::nullopt;
}

// A reader that has gone must not end a format or a run halfway. Unlike SIG_IGN, a handler is not
// passed on to the command of a run.
void outlive_readers() {
  if (std::signal(SIGPIPE, [](int) {}) == SIG_IGN) std::signal(SIGPIPE, SIG_IGN);
}

}  // namespace

int main(int argc, char** argv) {
  using namespace tenure::cli;
  outlive_readers();
  char** const end = argv + argc;
  char** const dashes = std::find(argv + 1, end, std::string_view("--"));
  Invocation invocation{.before_dashes = {argv + 1, dashes},
                        .after_dashes = {std::min(dashes + 1, end), end}};
  std::vector<std::string> words = invocation.before_dashes;
  if (!words.empty() && words.front() == "help") {
    words.erase(words.begin());
    words.emplace_back("--help");
  }

  CLI::App app("Leases, fencing and elections for hosts that share disks.", "tenure");
  app.set_version_flag("--version", TENURE_VERSION);
  app.require_subcommand(1);
  add_format(app, invocation);
  add_run_and_elect(app, invocation);
  add_who(app, invocation);
  add_lost(app, invocation);
  add_capacity(app, invocation);
  add_status(app, invocation);
  add_guests(app, invocation);
  add_top(app, invocation);
  add_events(app, invocation);
  add_dump(app, invocation);
  add_metrics(app, invocation);
  add_serve(app, invocation);
  add_doctor(app, invocation);
  add_adopt(app, invocation);
  add_libvirt(app, invocation);
  add_cordons(app, invocation);
  add_node(app, invocation);
  add_drain(app, invocation);
  add_parking(app, invocation);
  add_chores(app, invocation);
  add_maintain(app, invocation);
  app.footer(
      "Examples:\n"
      "  tenure format /dev/mapper/array-{a,b,c} --hosts 100\n"
      "  tenure run --image /dev/images/vm-1 --wait 60 -- qemu-system-x86_64 /dev/images/vm-1\n"
      "  tenure who --image /dev/images/vm-1\n\n"
      "Exit status: 0 done, 1 failed, 2 refused or bad usage, 69 the daemon or the disks are\n"
      "unavailable, 75 busy or timed out, 76 not on offer. run and elect pass on their command's.");
  // To CLI11 it ends a subcommand.
  if (std::ranges::count(words, "++") > 0) {
    say("write ++ only after an equals sign, as in --lease=++");
    return kRefused;
  }
  try {
    tenure::parse_words(app, words);
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() == 0) return app.exit(error);
    say(fmt::format("{} (see --help)", wrong_command(app, words).value_or(error.what())));
    return kRefused;
  }
  return invocation.exit_code;
}
