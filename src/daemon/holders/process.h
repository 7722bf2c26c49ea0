#pragma once

#include <sys/types.h>

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <functional>
#include <memory>
#include <optional>

#include "base/result.h"
#include "platform/lifetime.h"

namespace tenure {

// One process, even after its number has been reused.
class Process {
 public:
  // Null if there is no such process.
  static Result<std::unique_ptr<Process>> open(asio::io_context& io, pid_t pid);

  pid_t pid() const { return pid_; }
  // True once every thread has ended. The kernel finishes a thread's direct I/O first.
  bool exited();
  // Whether it has exited, or has been sent SIGKILL. On a busy host, an exit comes long after that.
  bool is_doomed();
  // As waitpid would give it, once it has exited. Before Linux 6.15, that is lost with its reaping.
  std::optional<int> wait_status();
  void on_exit(std::function<void()> exited);
  Result<> kill();

 private:
  Process(asio::io_context& io, pid_t pid, int pidfd) : pid_(pid), pidfd_(io, pidfd) {}

  pid_t pid_;
  asio::posix::stream_descriptor pidfd_;
  Lifetime lifetime_;
};

}  // namespace tenure
