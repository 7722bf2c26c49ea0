#include "platform/programs.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>

#include <cerrno>
#include <cstring>
#include <fstream>
#include <sstream>

#include "base/in_quotes.h"
#include "base/time.h"
#include "platform/file_descriptor.h"
#include "platform/processes.h"

namespace tenure {
namespace {

std::string contents_of(const FileDescriptor& file) {
  std::ostringstream text;
  text << std::ifstream(fmt::format("/proc/self/fd/{}", file.get())).rdbuf();
  return text.str();
}

}  // namespace

Result<std::string> output_of(std::vector<std::string> words, Duration patience) {
  const FileDescriptor output(memfd_create("output", MFD_CLOEXEC));
  const FileDescriptor errors(memfd_create("errors", MFD_CLOEXEC));
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, output.get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&files, errors.get(), STDERR_FILENO);
  posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  pid_t pid = 0;
  const int error =
      posix_spawn(&pid, words[0].c_str(), &files, nullptr, pointers_to(words).data(), environ);
  posix_spawn_file_actions_destroy(&files);
  if (error != 0) return failure("cannot run {}: {}", words[0], std::strerror(error));

  const FileDescriptor process(open_pidfd(pid));
  pollfd ended{.fd = process.get(), .events = POLLIN};
  const bool in_time = TEMP_FAILURE_RETRY(poll(&ended, 1, patience / 1ms)) == 1;
  if (!in_time) kill(pid, SIGKILL);
  int status = -1;
  TEMP_FAILURE_RETRY(waitpid(pid, &status, 0));
  if (!in_time) return failure("no answer in {} s", patience / 1s);
  if (status == 0) return contents_of(output);
  std::string said = contents_of(errors);
  // virsh says on one line what has failed, and on the next why.
  constexpr std::string_view kCause = "\nerror: ";
  if (const size_t end = said.find(kCause); end != std::string::npos && end == said.find('\n'))
    said.replace(end, kCause.size(), ": ");
  return failure("{}", in_quotes(said.substr(0, said.find('\n'))));
}

}  // namespace tenure
