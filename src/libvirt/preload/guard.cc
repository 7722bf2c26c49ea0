#include "libvirt/preload/guard.h"

#include <dlfcn.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>
#include <filesystem>

namespace tenure::libvirt {
namespace {

std::string path_of_guard() {
  return std::filesystem::path(this_library()).replace_filename("tenure-libvirt-guard");
}

// With its zero byte.
void send_text(int channel, const std::string& text) {
  for (size_t sent = 0; sent <= text.size();) {
    const ssize_t more = TEMP_FAILURE_RETRY(
        send(channel, text.c_str() + sent, text.size() + 1 - sent, MSG_NOSIGNAL));
    if (more <= 0) return;
    sent += more;
  }
}

}  // namespace

std::string this_library() {
  Dl_info library{};
  dladdr(reinterpret_cast<void*>(&send_text), &library);
  return library.dli_fname;
}

int spawn_guard(pid_t& pid, const char* kind, const char* subject, int channel) {
  const std::string path = path_of_guard();
  std::array<const char*, 4> words{path.c_str(), kind, subject};
  posix_spawn_file_actions_t files;
  posix_spawn_file_actions_init(&files);
  posix_spawn_file_actions_adddup2(&files, channel, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&files, channel, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&files, STDERR_FILENO + 1);
  const int error =
      posix_spawn(&pid, words[0], &files, nullptr, const_cast<char**>(words.data()), environ);
  posix_spawn_file_actions_destroy(&files);
  return error;
}

Guard::Guard(const char* kind, const char* subject, const std::string& text) {
  const std::string path = path_of_guard();
  std::array<int, 2> ends{-1, -1};
  int error = socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends.data()) == 0 ? 0 : errno;
  if (error == 0) {
    channel_ = ends[0];
    error = spawn_guard(pid_, kind, subject, ends[1]);
    close(ends[1]);
  }
  if (error != 0) {
    pid_ = 0;
    refusal_ = "cannot run " + path + ": " + std::strerror(error);
    return;
  }
  send_text(channel_, text);
  for (char letter = 0; TEMP_FAILURE_RETRY(read(channel_, &letter, 1)) == 1; refusal_ += letter) {
    if (letter == '\0') return;
  }
  if (refusal_.empty()) refusal_ = path + " ended with no answer";
}

Guard::~Guard() {
  if (pid_ != 0) {
    send_text(channel_, outcome_);
    TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
  }
  if (channel_ >= 0) close(channel_);
}

}  // namespace tenure::libvirt
