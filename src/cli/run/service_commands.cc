#include "cli/run/service_commands.h"

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

namespace tenure::cli {
namespace {

using Words = std::set<std::string>;

// Each program, with the verbs that make it one. With none listed, it always is.
const std::map<std::string, Words>& askers() {
  static const Words kContainer{"exec", "restart", "run", "start", "unpause", "up"};
  static const std::map<std::string, Words> kAskers{
      {"at", {}},
      {"batch", {}},
      {"docker", kContainer},
      {"docker-compose", kContainer},
      {"kubectl", {"apply", "create", "exec", "run"}},
      {"machinectl", {"shell", "start"}},
      {"nerdctl", kContainer},
      {"podman", kContainer},
      {"service", {"--full-restart", "force-reload", "restart", "start", "try-restart"}},
      {"ssh", {}},
      {"systemctl",
       {"--now", "condrestart", "force-reload", "isolate", "reload-or-restart", "restart", "start",
        "try-reload-or-restart", "try-restart"}},
      {"systemd-run", {}}};
  return kAskers;
}

std::string program_of(const std::string& word) { return std::filesystem::path(word).filename(); }

// A program that runs the rest of its command line.
struct Wrapper {
  std::string letters;  // Of its short options that take a value.
  Words options;        // The long ones that do.
  size_t operands = 0;  // Before the command.

  // Whether the option's value is the next word. A long one may be cut short.
  bool takes_next(const std::string& option) const {
    if (!option.starts_with("--")) return option.find_first_of(letters) == option.size() - 1;
    const auto found = options.lower_bound(option);
    return option != "--" && found != options.end() && found->starts_with(option);
  }
};

const std::map<std::string, Wrapper>& wrappers() {
  static const std::map<std::string, Wrapper> kWrappers{
      {"chrt", {"DPT", {"--sched-deadline", "--sched-period", "--sched-runtime"}, 1}},
      {"doas", {"Cu"}},
      {"env", {"Cu", {"--chdir", "--unset"}}},
      {"flock", {"Ew", {"--conflict-exit-code", "--timeout", "--wait"}, 1}},
      {"ionice", {"cn", {"--class", "--classdata"}}},
      {"nice", {"n", {"--adjustment"}}},
      {"nohup", {}},
      {"setsid", {}},
      {"stdbuf", {"eio", {"--error", "--input", "--output"}}},
      {"sudo",
       {"CDRTghprtu",
        {"--chdir", "--chroot", "--close-from", "--command-timeout", "--group", "--host",
         "--prompt", "--role", "--type", "--user"}}},
      {"taskset", {"", {}, 1}},
      {"time", {"fo", {"--format", "--output"}}},
      {"timeout", {"ks", {"--kill-after", "--signal"}, 1}}};
  return kWrappers;
}

// The words that are left when those programs and their own arguments are gone.
std::span<const std::string> unwrapped(std::span<const std::string> command) {
  while (!command.empty() && wrappers().contains(program_of(command[0]))) {
    const Wrapper& wrapper = wrappers().at(program_of(command[0]));
    size_t next = 1;
    while (next < command.size() && command[next].starts_with('-'))
      next += wrapper.takes_next(command[next]) ? 2 : 1;
    next += wrapper.operands;
    while (next < command.size() && command[next].find('=') != std::string::npos) ++next;
    command = command.subspan(std::min(next, command.size()));
  }
  return command;
}

}  // namespace

std::optional<std::string> service_asked_by(std::span<const std::string> command) {
  command = unwrapped(command);
  if (command.empty()) return std::nullopt;
  const auto asker = askers().find(program_of(command[0]));
  if (asker == askers().end()) return std::nullopt;
  const auto& [program, verbs] = *asker;
  // A scope's processes descend from the command.
  if (program == "systemd-run" && std::ranges::count(command, "--scope") != 0) return std::nullopt;
  if (verbs.empty()) return program;
  const auto verb = std::ranges::find_first_of(command, verbs);
  return verb == command.end() ? std::nullopt : std::optional(program + " " + *verb);
}

}  // namespace tenure::cli
