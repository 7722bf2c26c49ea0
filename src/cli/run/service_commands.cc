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
      {"service", {"restart", "start"}},
      {"ssh", {}},
      {"systemctl", {"--now", "isolate", "reload-or-restart", "restart", "start"}},
      {"systemd-run", {}}};
  return kAskers;
}

std::string program_of(const std::string& word) { return std::filesystem::path(word).filename(); }

// The words that are left when those programs, and what can only be their own arguments, are gone.
std::span<const std::string> unwrapped(std::span<const std::string> command) {
  const Words wrappers{"doas", "env", "ionice", "nice", "nohup", "setsid", "sudo", "timeout"};
  const Words with_a_name{"-g", "-s", "-u", "--group", "--signal", "--user"};
  if (command.empty() || !wrappers.contains(program_of(command[0]))) return command;
  for (size_t next = 1; next < command.size(); ++next) {
    const std::string& word = command[next];
    if (!word.starts_with('-') && word.find_first_of("0123456789") != 0 &&
        word.find('=') == std::string::npos && !wrappers.contains(program_of(word)) &&
        (!with_a_name.contains(command[next - 1]) || askers().contains(word)))
      return command.subspan(next);
  }
  return {};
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
