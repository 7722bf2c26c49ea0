#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include "base/result.h"
#include "daemon/holders/ledger.h"
#include "platform/event_loop.h"
#include "platform/io_threads.h"

namespace tenure {

// Linux keeps a block device's cached pages for as long as anything has it open, whatever other
// hosts write meanwhile. Unless a new holder has named its devices, nothing says which it will
// read, so this drops the pages of all that are not mounted.
class StalePages {
 public:
  using Images = std::optional<std::set<dev_t>>;  // Unset if it may read any device.

  explicit StalePages(EventLoop& loop) : loop_(loop) {}

  // Runs `done` once those that are cached now have gone. Calls that come together share the work.
  // It also notes in the new holder's ledger what is mounted.
  void drop(ledger::Id ledger, Images images, std::function<void()> done);

 private:
  struct Waiter {
    ledger::Id ledger = 0;
    Images images;
    std::function<void()> done;
  };

  void run_round();
  void end_round(const Result<>& result);

  EventLoop& loop_;
  std::vector<Waiter> next_;
  std::vector<Waiter> running_;
  bool complained_ = false;
  Alarm next_round_{loop_.io(), [this] { run_round(); }};
  IoThreads thread_{loop_.io(), {.threads = 1, .later = 1}};
};

}  // namespace tenure
