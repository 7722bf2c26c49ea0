#include "cli/run/supervise.h"

#include <fmt/format.h>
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
#include "cli/run/keeper.h"
#include "cli/run/lent_socket.h"
#include "cli/run/started_guests.h"
#include "platform/clock.h"
#include "platform/disks/mounted_devices.h"
#include "platform/processes.h"
#include "platform/small_files.h"
#include "wire/keeper_names.h"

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

// One that our caller ignores, as `nohup` does, is still passed on, but ends nothing of ours.
bool is_heeded(int signal) {
  struct sigaction action{};
  sigaction(signal, nullptr, &action);
  return action.sa_handler != SIG_IGN;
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

// Linux keeps no count of the writes of a child whose parent ignores SIGCHLD. One that ignored it
// only for a while leaves no sign here.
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
void note_program(pid_t zombie, const std::filesystem::path& program, Ending& ending) {
  constexpr size_t kNameBytes = 15;
  const std::string name = first_line(fmt::format("/proc/{}/comm", zombie));
  ending.changed_program |= name != program.filename().string().substr(0, kNameBytes);
  ending.ran_mount |= name.starts_with("mount");
}

// Collects the processes that have ended, and returns whether any is left.
bool reap(const std::string& program, std::optional<pid_t>& command, Ending& ending) {
  for (;;) {
    siginfo_t next{};
    if (waitid(P_ALL, 0, &next, WEXITED | WNOHANG | WNOWAIT | __WALL) != 0) return false;
    const pid_t ended = next.si_pid;
    if (ended == 0) return true;
    ending.ended = host_now();
    ending.had_grandchildren = ending.had_grandchildren || may_have_had_children(ended);
    note_program(ended, program, ending);
    int status = 0;
    waitpid(ended, &status, __WALL);
    // Only a process that succeeded is taken to have waited for its writes.
    if (status != 0) ending.writes = Writes::kAborted;
    if (ended != command) continue;
    ending.exit_code = exit_code_of(status);
    command.reset();
  }
}

// The keeper's work. A signal that finds the command ended lets `tenure run` go, and no more.
class Watch {
 public:
  Watch(Keeper& keeper, Command& command) : keeper_(keeper), command_(command) {
    sigaddset(&awaited_, SIGCHLD);
    sigprocmask(SIG_BLOCK, &awaited_, nullptr);
  }

  Ending run(const sigset_t& commands_mask) {
    // Orphans become our children, wherever they go.
    prctl(PR_SET_CHILD_SUBREAPER, 1);
    const Result<FileDescriptor> lent = lend_socket(command_.socket);
    ending_.began = host_now();
    pid_t child = 0;
    const int error = lent ? spawn(command_.words, commands_mask, child) : 0;
    if (!lent || error != 0) {
      say(fmt::format("cannot run {}: {}", command_.words[0],
                      lent ? std::strerror(error) : lent.error()));
      return {error == ENOENT ? kNotFound : kCannotExecute};
    }
    keeper_.detach(lent->get());
    await_descendants(child);
    await_socket(*lent);
    const FileSystems left = command_.writes_to_images ? left_mounts() : FileSystems();
    if (command_.guests != nullptr) await_guests(*command_.guests, !left.empty());
    if (!left.empty()) await_mounts(left);
    ending_.same_mounts = !command_.mounts.any_writable();
    return ending_;
  }

 private:
  void await_descendants(std::optional<pid_t> child) {
    bool told = false;
    while (reap(command_.words[0], child, ending_)) {
      if (!child && !std::exchange(told, true))
        say("the command has ended; waiting for the processes that it left running");
      siginfo_t signal{};
      if (sigwaitinfo(&awaited_, &signal) < 0 || signal.si_signo == SIGCHLD) continue;
      if (!child) {
        if (is_heeded(signal.si_signo)) let_run_go();
      } else if (!is_from_keyboard(signal) || getpgid(*child) != group_) {
        // The terminal sends its own to the whole process group.
        kill(*child, signal.si_signo);
      }
    }
  }

  FileSystems left_mounts() {
    // A leader may well mount things that are not its term's to wait for.
    const bool any = !command_.is_election && (ending_.had_grandchildren || ending_.ran_mount);
    return command_.mounts.find(any);
  }

  // `tenure run` does not wait, since its caller may be the one to unmount them.
  void await_mounts(const FileSystems& left) {
    std::vector<std::string> paths;
    for (const auto& entry : left) paths.push_back(device_path_of(entry.first));
    say(
        fmt::format("the command has ended; waiting for {} to be unmounted (to leave that wait to "
                    "the daemon, kill -9 {})",
                    fmt::join(paths, " and "), getpid()));
    ending_.left_only_mounts = !are_the_guest(left);
    if (ending_.left_only_mounts) prctl(PR_SET_NAME, wire::kEndedKeeperName);
    let_run_go();
    LeftMounts::await_ends(left);
  }

  // Whether they are what the command was for. A script that a rescuer runs must show more than a
  // mount, or a start that failed after it would pass for a success.
  bool are_the_guest(const FileSystems& left) const {
    if (ending_.exit_code != 0) return false;
    if (ending_.ran_mount) return true;
    const bool was_stopped = ending_.left_running || ending_.writes == Writes::kAborted;
    return !was_stopped && !command_.is_rescue && command_.mounts.has_mounted_any(left);
  }

  // Nothing tells whether such a writer ends well.
  void await_socket(const FileDescriptor& lent) {
    if (has_hung_up(lent)) return;
    say("the command has ended; waiting for the processes that have its socket");
    ending_.writes = Writes::kAborted;
    while (!has_hung_up(lent)) pause();
  }

  void await_guests(const StartedGuests& guests, bool has_left_mounts) {
    if (ending_.writes == Writes::kAborted && guests.may_be_starting()) {
      say("the command has ended; waiting for libvirtd to start its guest");
      while (guests.may_be_starting()) pause();
    }
    std::vector<StartedGuests::Qemu> named = guests.claim();
    if (named.empty()) return;
    StartedGuests::announce(named);
    ending_.had_named_guests = true;
    ending_.writes = Writes::kAborted;
    if (has_left_mounts) let_run_go();
    for (; !named.empty(); guests.follow(named)) pause();
  }

  void pause() {
    constexpr timespec kPause{.tv_nsec = 100'000'000};
    const int signal = sigtimedwait(&awaited_, nullptr, &kPause);
    if (signal > 0 && signal != SIGCHLD && is_heeded(signal)) let_run_go();
  }

  void let_run_go() {
    ending_.left_running = true;
    keeper_.report(ending_);
  }

  Keeper& keeper_;
  Command& command_;
  const pid_t group_ = getpgrp();
  sigset_t awaited_ = signals_passed_on();
  Ending ending_;
};

}  // namespace

Ending supervise(Command command, const std::function<void()>& started) {
  std::signal(SIGCHLD, SIG_DFL);
  const sigset_t passed_on = signals_passed_on();
  sigset_t before;
  sigprocmask(SIG_BLOCK, &passed_on, &before);
  const auto work = [&](Keeper& keeper) { keeper.report(Watch(keeper, command).run(before)); };
  const Result<Ending> ending = Keeper::run(work, passed_on, started);
  if (!ending) say(ending.error());
  return ending.value_or(Ending{kCannotExecute});
}

bool signal_pending() {
  sigset_t pending;
  sigpending(&pending);
  return std::ranges::any_of(
      kPassedOn, [&](int signal) { return sigismember(&pending, signal) && is_heeded(signal); });
}

const Canceller* cancel_on_signals() {
  signal_canceller = new Canceller();  // A handler may run until the process ends.
  struct sigaction action{};
  action.sa_handler = [](int signal) {
    last_signal = signal;
    signal_canceller->cancel();
  };
  for (const int signal : kPassedOn) {
    if (is_heeded(signal)) sigaction(signal, &action, nullptr);
  }
  const sigset_t set = signals_passed_on();
  sigprocmask(SIG_UNBLOCK, &set, nullptr);
  return signal_canceller;
}

int cancelling_signal() { return last_signal; }

}  // namespace tenure::cli
