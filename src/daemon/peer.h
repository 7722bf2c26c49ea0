#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "daemon/census.h"
#include "daemon/process.h"

namespace tenure {

// The process at the other end of a connection, and its descendants.
class Peer {
 public:
  static Result<std::unique_ptr<Peer>> of_socket(EventLoop& loop, Census& census, int socket);

  pid_t pid() const { return process_->pid(); }
  uid_t uid() const { return uid_; }

  // Runs when the process that connected has exited.
  void on_exit(std::function<void()> exited) { process_->on_exit(std::move(exited)); }
  // Runs when its descendants have exited too.
  void on_all_gone(std::function<void()> gone);
  void kill_all();

 private:
  Peer(EventLoop& loop, Census& census) : loop_(loop), census_(census) {}

  void look_for_survivors();
  void kill_descendants(int rounds);
  void kill(Process& process);

  EventLoop& loop_;
  Census& census_;
  uid_t uid_ = 0;
  std::unique_ptr<Process> process_;
  std::optional<wire::Mark> mark_;
  std::unique_ptr<Process> survivor_;
  std::function<void()> gone_;
  Lifetime lifetime_;
};

}  // namespace tenure
