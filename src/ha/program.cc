#include "ha/program.h"

#include <sys/mman.h>
#include <sys/prctl.h>

#include <asio/posix/stream_descriptor.hpp>
#include <cstring>
#include <thread>

#include "base/on_exit.h"
#include "platform/file_descriptor.h"
#include "platform/processes.h"

namespace tenure::ha {
namespace {

std::vector<std::string> environment_with(const std::map<std::string, std::string>& variables) {
  std::vector<std::string> all;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (!variables.contains({*entry, std::strcspn(*entry, "=")})) all.emplace_back(*entry);
  }
  for (const auto& [name, value] : variables) all.push_back(fmt::format("{}={}", name, value));
  return all;
}

Result<pid_t> spawn(Program& program) {
  // A file, so that a program which does not read it cannot block this one.
  const FileDescriptor input(memfd_create("definition", MFD_CLOEXEC));
  if (pwrite(input.get(), program.input.data(), program.input.size(), 0) !=
      std::ssize(program.input))
    return failure("cannot pass on its definition: {}", std::strerror(errno));
  std::vector<std::string> environment = environment_with(program.variables);
  const std::vector<char*> words = pointers_to(program.words);
  const std::vector<char*> variables = pointers_to(environment);

  const pid_t parent = getpid();
  // A fork would copy this process's page tables for each guest.
  // NOLINTBEGIN(clang-analyzer-*fork,bugprone-unsafe-functions): posix_spawn sets no death signal.
  const pid_t child = vfork();
  if (child < 0) return failure("cannot fork: {}", std::strerror(errno));
  if (child > 0) return child;
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  dup2(input.get(), STDIN_FILENO);
  // A guest that kept the connection to the daemon would keep this process's rescues open.
  close_range(STDERR_FILENO + 1, ~0U, 0);
  if (getppid() == parent) execve(words[0], words.data(), variables.data());
  _exit(127);
  // NOLINTEND(clang-analyzer-*fork,bugprone-unsafe-functions)
}

}  // namespace

Task<Result<>> run_program(EventLoop& loop, Program program) {
  const Result<pid_t> child = spawn(program);
  if (!child) co_return tl::make_unexpected(child.error());
  std::optional<int> status;
  const OnExit end([&] {
    if (status) return;
    kill(*child, SIGKILL);
    kill(-*child, SIGKILL);
    // One that is stuck on an array may take long to die.
    std::thread(waitpid, *child, nullptr, 0).detach();
  });
  const int pidfd = open_pidfd(*child);
  if (pidfd < 0) co_return failure("cannot wait for its command: {}", std::strerror(errno));
  asio::posix::stream_descriptor ended(loop.io(), pidfd);
  co_await await_callback<asio::error_code>(loop.scheduler(), [&](auto done) {
    ended.async_wait(asio::posix::descriptor_base::wait_read, done);
  });
  waitpid(*child, &status.emplace(), 0);
  if (*status == 0) co_return {};
  co_return failure("{} exited with {}", program.words.front(), exit_code_of(*status));
}

}  // namespace tenure::ha
