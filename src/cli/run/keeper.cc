#include "cli/run/keeper.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <array>
#include <cstring>

#include "platform/processes.h"
#include "platform/small_files.h"
#include "wire/keeper_names.h"

namespace tenure::cli {
namespace {

// Returns once the keeper has closed its end of `messages`.
void relay(pid_t keeper, int messages, int signals) {
  for (;;) {
    std::array<pollfd, 2> events{{{messages, POLLIN, 0}, {signals, POLLIN, 0}}};
    poll(events.data(), events.size(), -1);
    for (signalfd_siginfo signal{}; read(signals, &signal, sizeof signal) > 0;)
      sigqueue(keeper, static_cast<int>(signal.ssi_signo), {.sival_int = signal.ssi_code});
    if (events[0].revents == 0) continue;
    std::array<char, 4096> text;
    const ssize_t bytes = read(messages, text.data(), text.size());
    if (bytes == 0) return;
    if (bytes > 0) std::ignore = write(STDERR_FILENO, text.data(), bytes);
  }
}

}  // namespace

Result<Ending> Keeper::run(const std::function<void(Keeper&)>& work, const sigset_t& signals,
                           const std::function<void()>& started) {
  constexpr int kUnreported = -1;
  const auto refusal = [] { return failure("cannot start a process: {}", std::strerror(errno)); };
  const FileDescriptor incoming(signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK));
  void* const shared =
      mmap(nullptr, sizeof(Ending), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  std::array<int, 2> ends{};
  if (!incoming || shared == MAP_FAILED || pipe2(ends.data(), O_CLOEXEC) != 0) return refusal();
  const FileDescriptor from_keeper(ends[0]);
  FileDescriptor to_run(ends[1]);
  Ending& report = *new (shared) Ending{.exit_code = kUnreported};

  const pid_t child = fork();
  if (child < 0) return refusal();
  if (child == 0) {
    prctl(PR_SET_NAME, wire::kKeeperName);
    Keeper keeper(std::move(to_run), report);
    work(keeper);
    _exit(0);
  }
  to_run.reset();
  std::signal(SIGPIPE, SIG_IGN);
  started();
  relay(child, from_keeper.get(), incoming.get());
  if (report.left_running) return report;
  int status = 0;
  waitpid(child, &status, 0);
  if (report.exit_code != kUnreported) return report;
  return Ending{.exit_code = exit_code_of(status), .left_running = true};
}

void Keeper::detach(int kept) {
  // With a group of its own in this session, the keeper would keep the command's group from being
  // an orphan. When the command ended, Linux would then hang up on any stopped member of that
  // group.
  setsid();
  std::signal(SIGPIPE, SIG_IGN);
  dup2(messages_.release(), STDERR_FILENO);
  const auto [low, high] = std::minmax({kept, STDERR_FILENO});
  if (low > 0) close_range(0, low - 1, 0);
  close_range(low + 1, high - 1, 0);
  close_range(high + 1, ~0U, 0);
  messages_.reset(STDERR_FILENO);
}

void Keeper::report(const Ending& ending) {
  if (report_ == nullptr) return;
  *std::exchange(report_, nullptr) = ending;
  messages_.reset();
}

bool is_from_keyboard(const siginfo_t& signal) {
  return signal.si_code == SI_QUEUE && signal.si_value.sival_int == SI_KERNEL &&
         (signal.si_signo == SIGINT || signal.si_signo == SIGQUIT);
}

}  // namespace tenure::cli
