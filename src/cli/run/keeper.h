#pragma once

// The keeper is a child of `tenure run`, and the parent of its command. The daemon follows it as it
// does any descendant. So what only the keeper waits for still keeps the leases when `tenure run`
// has been stopped or killed.

#include <csignal>
#include <functional>

#include "base/result.h"
#include "cli/run/supervise.h"
#include "platform/file_descriptor.h"

namespace tenure::cli {

class Keeper {
 public:
  // Runs `work` in a keeper, and passes `signals` on to it until it reports. They must be blocked,
  // and the caller must have only one thread until `started` runs.
  static Result<Ending> run(const std::function<void(Keeper&)>& work, const sigset_t& signals,
                            const std::function<void()>& started);

  // Leaves the session, and closes the other descriptors, whose readers must not wait for the
  // keeper. From then on its signals and messages go by way of `tenure run`.
  void detach(int kept);
  // Lets `tenure run` go on. Only the first call counts.
  void report(const Ending& ending);

 private:
  Keeper(FileDescriptor messages, Ending& report)
      : messages_(std::move(messages)), report_(&report) {}

  FileDescriptor messages_;
  Ending* report_;  // In memory that both share, or null once it is made.
};

// Whether a signal that the keeper got came to `tenure run` from the terminal.
bool is_from_keyboard(const siginfo_t& signal);

}  // namespace tenure::cli
