#include "lab/os/process.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <asio/post.hpp>
#include <csignal>
#include <exception>

#include "lab/os/channel.h"
#include "platform/processes.h"

namespace tenure::lab {
namespace {

// All that a child needs before it executes its program. It borrows our memory until then, so it
// may make system calls and nothing else.
struct Birth {
  std::vector<char*> arguments;
  std::vector<char*> environment;
  pid_t parent = 0;
  int input = -1;
  int output = -1;
  int log = -1;
  int priority = 0;
  int failure = -1;  // For errno. Memory would not do: ThreadSanitizer turns vfork into fork.
};

__attribute__((no_sanitize("address", "thread"))) void become(Birth& birth) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != birth.parent) return;
  setpgid(0, 0);  // Ctrl-C is for the lab alone.
  setpriority(PRIO_PROCESS, 0, birth.priority);
  dup2(birth.input, STDIN_FILENO);
  dup2(birth.output, STDOUT_FILENO);
  dup2(birth.log, STDERR_FILENO);
  execve(birth.arguments[0], birth.arguments.data(), birth.environment.data());
  write(birth.failure, &errno, sizeof(errno));
}

// posix_spawn cannot ask for a signal at the parent's death, and fork would copy the page tables
// of a large workload thousands of times.
pid_t spawn(Command& command) {
  command.arguments[0] = program_folder() / command.arguments[0];
  const FileDescriptor nothing(or_throw(open("/dev/null", O_RDONLY | O_CLOEXEC), "open /dev/null"));
  const FileDescriptor log(
      or_throw(open(command.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666),
               "open " + command.log.string()));
  const int channel = command.channel.get();
  auto [failures, failure] = make_pipe();
  Birth birth{.parent = getpid(),
              .input = channel >= 0 ? channel : nothing.get(),
              .output = channel >= 0 ? channel : log.get(),
              .log = log.get(),
              .priority = getpriority(PRIO_PROCESS, 0) + command.niceness,
              .failure = failure.get()};
  birth.arguments = pointers_to(command.arguments);
  for (char** entry = environ; *entry != nullptr; ++entry) birth.environment.push_back(*entry);
  for (std::string& entry : command.environment) {
    const std::string_view name(entry.data(), entry.find('=') + 1);
    std::erase_if(birth.environment, [&](std::string_view old) { return old.starts_with(name); });
    birth.environment.push_back(entry.data());
  }
  birth.environment.push_back(nullptr);

  // NOLINTBEGIN(bugprone-unsafe-functions, clang-analyzer-*fork)
  const pid_t pid = vfork();
  if (pid == 0) {
    become(birth);
    _exit(127);
  }
  // NOLINTEND(bugprone-unsafe-functions, clang-analyzer-*fork)
  int error = pid < 0 ? errno : 0;
  failure.reset();
  TEMP_FAILURE_RETRY(read(failures.get(), &error, sizeof(error)));
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "cannot start " + command.arguments[0]);
  }
  return pid;
}

}  // namespace

void Process::signal(int number) {
  if (pid() != 0) {
    kill(pid_, number);
  } else if (early_signal_ != SIGKILL) {
    early_signal_ = number;
  }
}

Launcher::~Launcher() {
  threads_.stop();
  threads_.join();
  while (wait(nullptr) > 0 || errno == EINTR) {
  }
}

std::shared_ptr<Process> Launcher::start(Command command, OnExit on_exit) {
  auto process = std::make_shared<Process>(io_);
  asio::post(threads_, [this, process, command = std::move(command),
                        on_exit = std::move(on_exit)]() mutable {
    try {
      const pid_t pid = spawn(command);
      asio::post(io_, [pid, process = std::move(process), on_exit = std::move(on_exit)] {
        watch(process, pid, on_exit);
      });
    } catch (const std::system_error&) {
      asio::post(io_, [error = std::current_exception()] { std::rethrow_exception(error); });
    }
  });
  return process;
}

void Launcher::watch(const std::shared_ptr<Process>& process, pid_t pid, OnExit on_exit) {
  process->pid_ = pid;
  process->exit_.assign(or_throw(open_pidfd(pid), "watch a process"));
  if (process->early_signal_ != 0) process->signal(process->early_signal_);
  await_exit(process, std::move(on_exit));
}

// Readiness can be false: Asio may credit an event that it has queued for a descriptor, since
// closed, to the next one that it registers.
void Launcher::await_exit(const std::shared_ptr<Process>& process, OnExit on_exit) {
  auto check = [process, on_exit = std::move(on_exit)](std::error_code) {
    int status = 0;
    if (waitpid(process->pid_, &status, WNOHANG) == 0) return await_exit(process, on_exit);
    process->exited_ = true;
    process->exit_.close();
    on_exit(exit_code_of(status));
  };
  process->exit_.async_wait(asio::posix::descriptor_base::wait_read, std::move(check));
}

const std::filesystem::path& program_folder() {
  static const auto folder = std::filesystem::read_symlink("/proc/self/exe").parent_path();
  return folder;
}

}  // namespace tenure::lab
