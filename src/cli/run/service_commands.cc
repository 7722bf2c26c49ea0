#include "cli/run/service_commands.h"

#include <algorithm>
#include <deque>
#include <filesystem>
#include <iterator>
#include <map>
#include <set>
#include <sstream>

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
      {"run0", {}},
      {"service", {"--full-restart", "force-reload", "restart", "start", "try-restart"}},
      {"ssh", {}},
      {"systemctl",
       {"--now", "condrestart", "force-reload", "isolate", "reload-or-restart", "restart", "start",
        "try-reload-or-restart", "try-restart"}},
      {"systemd-run", {}},
      {"virsh", {"create", "restore", "resume", "snapshot-revert", "start"}}};
  return kAskers;
}

std::string program_of(const std::string& word) { return std::filesystem::path(word).filename(); }

// A program that runs the rest of its command line.
struct Wrapper {
  std::string letters;  // Of its short options that take a value.
  Words options;        // The long ones that do.
  size_t operands = 0;  // Before the command.
  Words splitters;      // Those of its options whose value is a command line.
};

const std::map<std::string, Wrapper>& wrappers() {
  static const Wrapper kShell{"cOo", {"--init-file", "--rcfile"}, 0, {"-c"}};
  static const Wrapper kSu{"Gcgsuw",
                           {"--command", "--group", "--session-command", "--shell", "--supp-group",
                            "--user", "--whitelist-environment"},
                           1,
                           {"-c", "--command", "--session-command"}};
  static const std::map<std::string, Wrapper> kWrappers{
      {"bash", kShell},
      {"busybox", {}},
      {"cgexec", {"g"}},
      {"choom", {"n", {"--adjust"}}},
      {"chroot", {"", {"--groups", "--userspec"}, 1}},
      {"chrt", {"DPT", {"--sched-deadline", "--sched-period", "--sched-runtime"}, 1}},
      {"dash", kShell},
      {"doas", {"Cu"}},
      {"env",
       {"CSau", {"--argv0", "--chdir", "--split-string", "--unset"}, 0, {"-S", "--split-string"}}},
      {"exec", {"a"}},
      {"flock",
       {"Ecw",
        {"--command", "--conflict-exit-code", "--timeout", "--wait"},
        1,
        {"-c", "--command"}}},
      {"gosu", {"", {}, 1}},
      {"ionice", {"cn", {"--class", "--classdata"}}},
      {"ip", {"", {}, 3}},  // ip netns exec NAME
      {"nice", {"n", {"--adjustment"}}},
      {"nohup", {}},
      {"nsenter", {"GSWt", {"--setgid", "--setuid", "--target", "--wdns"}}},
      {"numactl",
       {"CNimp", {"--cpunodebind", "--interleave", "--membind", "--physcpubind", "--preferred"}}},
      {"pkexec", {"u", {"--user"}}},
      {"prlimit", {}},
      {"runuser", kSu},
      {"setpriv",
       {"",
        {"--ambient-caps", "--apparmor-profile", "--bounding-set", "--egid", "--euid", "--groups",
         "--inh-caps", "--pdeathsig", "--regid", "--reuid", "--rgid", "--ruid", "--securebits",
         "--selinux-label"}}},
      {"setsid", {}},
      {"sg", {"c", {}, 1, {"-c"}}},
      {"sh", kShell},
      {"stdbuf", {"eio", {"--error", "--input", "--output"}}},
      {"su", kSu},
      {"sudo",
       {"CDRTghprtu",
        {"--chdir", "--chroot", "--close-from", "--command-timeout", "--group", "--host",
         "--prompt", "--role", "--type", "--user"}}},
      {"systemd-cat", {"pt", {"--identifier", "--priority"}}},
      {"systemd-inhibit", {"", {"--mode", "--what", "--who", "--why"}}},
      {"systemd-run",
       {"EMpu",
        {"--description", "--gid", "--property", "--setenv", "--slice", "--uid", "--unit"}}},
      {"taskset", {"", {}, 1}},
      {"time", {"fo", {"--format", "--output"}}},
      {"timeout", {"ks", {"--kill-after", "--signal"}, 1}},
      {"unshare",
       {"GRSw",
        {"--map-group", "--map-user", "--propagation", "--root", "--setgid", "--setgroups",
         "--setuid", "--wd"}}},
      {"xargs", {"EILPadns", {"--arg-file", "--delimiter", "--max-args", "--max-procs"}}}};
  return kWrappers;
}

using Line = std::deque<std::string>;

std::string take_first(Line& line) {
  if (line.empty()) return "";
  std::string word = std::move(line.front());
  line.pop_front();
  return word;
}

struct Option {
  std::string name;  // In full. Empty unless it takes a value.
  std::string value;
};

// As getopt reads it: the value may be in the same word, and a long option may be cut short.
Option take_option(const Wrapper& wrapper, Line& line) {
  const std::string word = take_first(line);
  if (!word.starts_with("--")) {
    const size_t at = word.find_first_of(wrapper.letters);
    if (at == std::string::npos) return {};
    return {{'-', word[at]}, at + 1 < word.size() ? word.substr(at + 1) : take_first(line)};
  }
  const std::string name = word.substr(0, word.find('='));
  const auto found = wrapper.options.lower_bound(name);
  if (word == "--" || found == wrapper.options.end() || !found->starts_with(name)) return {};
  return {*found, name != word ? word.substr(name.size() + 1) : take_first(line)};
}

// Empty unless it is one plain command. A script may do the work itself, as `ssh a cat b | dd`
// does.
Line words_of(std::string text) {
  if (text.find_first_of(";&|<>`(\n") != std::string::npos) return {};
  std::erase_if(text, [](char letter) { return letter == '\'' || letter == '"'; });
  std::istringstream words(text);
  return {std::istream_iterator<std::string>(words), {}};
}

// What is left when the wrapper and its own arguments are gone.
Line command_behind(const Wrapper& wrapper, Line line) {
  const bool is_runuser = program_of(take_first(line)) == "runuser";
  for (size_t operands = wrapper.operands; !line.empty();) {
    if (line.front().starts_with('-')) {
      const Option option = take_option(wrapper, line);
      if (is_runuser && (option.name == "-u" || option.name == "--user")) operands = 0;
      if (!wrapper.splitters.contains(option.name)) continue;
      Line command = words_of(option.value);
      if (command.empty()) return {};
      command.push_front("env");  // It may begin with variables, or with env's own options.
      command.insert(command.end(), line.begin(), line.end());
      return command;
    }
    if (operands == 0 && line.front().find('=') == std::string::npos) break;
    if (operands > 0) --operands;
    line.pop_front();
  }
  return line;
}

// A scope's processes descend from the command.
bool is_wrapped(const Line& line) {
  const std::string program = program_of(line.front());
  return program == "systemd-run" ? std::ranges::count(line, "--scope") != 0
                                  : wrappers().contains(program);
}

}  // namespace

std::optional<std::string> service_asked_by(std::span<const std::string> words) {
  Line command(words.begin(), words.end());
  while (!command.empty() && is_wrapped(command))
    command = command_behind(wrappers().at(program_of(command[0])), command);
  if (command.empty()) return std::nullopt;
  const auto asker = askers().find(program_of(command[0]));
  if (asker == askers().end()) return std::nullopt;
  const auto& [program, verbs] = *asker;
  if (verbs.empty()) return program;
  const auto verb = std::ranges::find_first_of(command, verbs);
  return verb == command.end() ? std::nullopt : std::optional(program + " " + *verb);
}

}  // namespace tenure::cli
