#pragma once

// How a rescuer tells that a guest holds its lease, even while the daemon is away. The holder
// locks the byte at its generation, in a file beside the daemon's socket.

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdint>
#include <string>

#include "platform/file_descriptor.h"

namespace tenure::wire {

// A holder never passes O_CREAT.
inline FileDescriptor open_running_marks(const std::string& socket, int flags) {
  return FileDescriptor(open((socket + ".rescues").c_str(),
                             flags | O_RDONLY | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK, S_IRUSR));
}

class RunningMark {
 public:
  RunningMark(const std::string& socket, uint64_t generation, int flags = 0)
      : file_(open_running_marks(socket, flags)), byte_(static_cast<off_t>(generation)) {}
  RunningMark(const RunningMark&) = delete;
  // A forked child shares the lock, and must neither keep it up nor end it.
  ~RunningMark() {
    if (getpid() == raised_by_) lock(F_OFD_SETLK, F_UNLCK);
  }

  // The daemon passes the file with the grant, for a holder that has only its socket.
  void raise(int passed_file) {
    if (!file_) file_.reset(fcntl(passed_file, F_DUPFD_CLOEXEC, STDERR_FILENO + 1));
    raised_by_ = getpid();
    lock(F_OFD_SETLK, F_RDLCK);
  }
  bool is_raised() const { return lock(F_OFD_GETLK, F_WRLCK) == F_RDLCK; }

 private:
  int16_t lock(int command, int16_t type) const {
    struct flock byte{.l_type = type, .l_start = byte_, .l_len = 1};
    fcntl(file_.get(), command, &byte);
    return byte.l_type;
  }

  FileDescriptor file_;
  const off_t byte_;
  pid_t raised_by_ = 0;
};

}  // namespace tenure::wire
