#pragma once

#include <sys/types.h>

#include "base/result.h"
#include "platform/file_descriptor.h"

namespace tenure {

// What the feeder holds for the daemon that armed: its notebook, and which process is using it.
// Only one process at a time ever has the notebook, so no two daemons run as one incarnation.
class ArmedIncarnation {
 public:
  ArmedIncarnation() = default;
  // `socket` is the connection that armed.
  ArmedIncarnation(int socket, FileDescriptor notebook);

  // For the peer of `socket`, once the last daemon's connection has ended.
  Result<> pass_to(int socket);
  int notebook() const { return notebook_.get(); }

 private:
  FileDescriptor notebook_;
  pid_t pid_ = 0;
  FileDescriptor process_;
};

}  // namespace tenure
