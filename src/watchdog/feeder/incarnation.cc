#include "watchdog/feeder/incarnation.h"

#include <poll.h>

#include "platform/processes.h"
#include "platform/unix_socket.h"

namespace tenure {
namespace {

// 0 if it is outside our PID namespace.
pid_t pid_at(int socket) { return peer_of(socket).value_or(ucred{}).pid; }

}  // namespace

ArmedIncarnation::ArmedIncarnation(int socket, FileDescriptor notebook)
    : notebook_(std::move(notebook)), pid_(pid_at(socket)), process_(open_pidfd(pid_)) {
  // A daemon that was killed as it asked may be gone already.
  if (!process_ && errno != ESRCH) pid_ = 0;
}

// A process has ended, or has finished an exec, only once the kernel has reset its connections and
// returned its threads' writes. Its successor sees to those that its deputies have: see WriteToken.
Result<> ArmedIncarnation::pass_to(int socket) {
  if (!notebook_) return failure("the daemon that armed the watchdog left no notebook");
  if (pid_ == 0) return failure("tenure-watchdog cannot see the process that armed the watchdog");
  pollfd ended{process_.get(), POLLIN, 0};
  if (process_ && pid_at(socket) != pid_ && poll(&ended, 1, 0) != 1) {
    return failure("process {}, which armed the watchdog, has not ended", pid_);
  }
  *this = {socket, std::move(notebook_)};
  return {};
}

}  // namespace tenure
