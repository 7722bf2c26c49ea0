#include "cli/run/supervise.h"

#include <fmt/core.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstring>
#include <fstream>
#include <sstream>
#include <utility>

#include "cli/messages.h"
#include "platform/processes.h"
#include "platform/small_files.h"

namespace tenure::cli {
namespace {

constexpr std::array kPassedOn{SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGALRM};

Canceller* signal_canceller = nullptr;
volatile std::sig_atomic_t last_signal = 0;

sigset_t signals_passed_on() {
  sigset_t set;
  sigemptyset(&set);
  for (const int signal : kPassedOn) sigaddset(&set, signal);
  return set;
}

// Returns 0 or an errno.
int spawn(std::vector<std::string>& command, const sigset_t& mask, pid_t& child) {
  const std::vector<char*> argv = pointers_to(command);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setsigmask(&attributes, &mask);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK);
  const int error = posix_spawnp(&child, argv[0], nullptr, &attributes, argv.data(), environ);
  posix_spawnattr_destroy(&attributes);
  return error;
}

// Linux keeps no count of the writes of a child whose parent ignores SIGCHLD. Only a process that
// has waited for no child, and does not ignore them, can have had no such descendant.
bool may_have_had_children(pid_t zombie) {
  constexpr size_t kChildrensFaults = 11;
  constexpr size_t kIgnoredSignals = 33;
  std::string stat;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", zombie)), stat, '\0');
  // As proc(5) numbers them. The name is field 2, and may hold anything.
  std::vector<std::string> fields(3);
  std::istringstream words(stat.substr(stat.rfind(')') + 1));
  for (std::string word; words >> word;) fields.push_back(word);
  return fields.size() <= kIgnoredSignals || fields[kChildrensFaults] != "0" ||
         (std::stoul(fields[kIgnoredSignals]) >> (SIGCHLD - 1) & 1) != 0;
}

// Each exec names a process after its file.
bool is_named_for(pid_t zombie, const std::filesystem::path& program) {
  constexpr size_t kNameBytes = 15;
  return first_line(fmt::format("/proc/{}/comm", zombie)) ==
         program.filename().string().substr(0, kNameBytes);
}

// Collects the processes that have ended, and returns whether any is left.
bool reap(const std::string& program, std::optional<pid_t>& command, Ending& ending) {
  for (;;) {
    siginfo_t next{};
    if (waitid(P_ALL, 0, &next, WEXITED | WNOHANG | WNOWAIT | __WALL) != 0) return false;
    const pid_t ended = next.si_pid;
    if (ended == 0) return true;
    ending.had_grandchildren = ending.had_grandchildren || may_have_had_children(ended);
    ending.changed_program = ending.changed_program || !is_named_for(ended, program);
    int status = 0;
    waitpid(ended, &status, __WALL);
    // Only a process that succeeded is taken to have waited for its writes.
    if (status != 0) ending.writes = Writes::kAborted;
    if (ended != command) continue;
    ending.exit_code = exit_code_of(status);
    command.reset();
  }
}

// The terminal sends these to the whole process group, so the command has them already.
bool from_keyboard(const siginfo_t& signal, pid_t command) {
  return signal.si_code == SI_KERNEL && (signal.si_signo == SIGINT || signal.si_signo == SIGQUIT) &&
         getpgid(command) == getpgrp();
}

}  // namespace

Ending supervise(std::vector<std::string> command, const std::function<void()>& started) {
  // Orphans become our children, wherever they go.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  std::signal(SIGCHLD, SIG_DFL);
  sigset_t awaited = signals_passed_on();
  sigaddset(&awaited, SIGCHLD);
  sigset_t before;
  sigprocmask(SIG_BLOCK, &awaited, &before);

  std::optional<pid_t> child = 0;
  if (const int error = spawn(command, before, *child); error != 0) {
    say(fmt::format("cannot run {}: {}", command[0], std::strerror(error)));
    return {error == ENOENT ? kNotFound : kCannotExecute};
  }
  std::signal(SIGPIPE, SIG_IGN);
  started();

  Ending ending;
  bool told = false;
  while (reap(command[0], child, ending)) {
    if (!child && !std::exchange(told, true)) {
      say("the command has ended; waiting for the processes that it left running");
    }
    siginfo_t signal{};
    if (sigwaitinfo(&awaited, &signal) < 0 || signal.si_signo == SIGCHLD) continue;
    if (!child) {
      ending.left_running = true;
      break;
    }
    if (!from_keyboard(signal, *child)) kill(*child, signal.si_signo);
  }
  return ending;
}

bool signal_pending() {
  sigset_t pending;
  sigpending(&pending);
  return std::ranges::any_of(kPassedOn, [&](int signal) { return sigismember(&pending, signal); });
}

const Canceller* cancel_on_signals() {
  signal_canceller = new Canceller();  // A handler may run until the process ends.
  struct sigaction action{};
  action.sa_handler = [](int signal) {
    last_signal = signal;
    signal_canceller->cancel();
  };
  for (const int signal : kPassedOn) sigaction(signal, &action, nullptr);
  const sigset_t set = signals_passed_on();
  sigprocmask(SIG_UNBLOCK, &set, nullptr);
  return signal_canceller;
}

int cancelling_signal() { return last_signal; }

}  // namespace tenure::cli
