#pragma once

// How a rescuer tells that a guest holds its lease, even while the daemon is away. The rescuer
// makes a file beside the daemon's socket, and the holder locks the byte at its generation.

#include <fcntl.h>
#include <sys/stat.h>

#include <cstdint>
#include <string>

#include "platform/file_descriptor.h"

namespace tenure::wire {

class RunningMark {
 public:
  // Only a rescuer passes O_CREAT.
  RunningMark(const std::string& socket, uint64_t generation, int flags = 0)
      : file_(open((socket + ".rescues").c_str(), flags | O_RDONLY | O_CLOEXEC | O_NOFOLLOW,
                   S_IRUSR)),
        byte_(static_cast<off_t>(generation)) {}
  RunningMark(const RunningMark&) = delete;
  // A forked child shares the lock, and must neither keep it up nor end it.
  ~RunningMark() {
    if (getpid() == raised_by_) lock(F_OFD_SETLK, F_UNLCK);
  }

  void raise() {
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

  const FileDescriptor file_;
  const off_t byte_;
  pid_t raised_by_ = 0;
};

}  // namespace tenure::wire
