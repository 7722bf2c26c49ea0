#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/result.h"
#include "platform/event_loop.h"
#include "platform/io_threads.h"

namespace tenure {

// Waits for the writes that the kernel makes after their process has gone: dirty pages, and the
// requests of a closed io_uring ring. Linux does not say whose they are, so it waits for
// everyone's.
//
// It keeps nothing that a restart could lose. Waits that are asked for together share one round.
class KernelWrites {
 public:
  KernelWrites(EventLoop& loop, IoThreads& threads);

  // Runs `ended` once all that are pending now have ended, unless `owner` has expired by then.
  void await(std::weak_ptr<void> owner, std::function<void()> ended);

 private:
  struct Waiter {
    std::weak_ptr<void> owner;
    std::function<void()> ended;
  };

  void run_step();
  void end_step(const Result<>& result);
  void report_delay();

  EventLoop& loop_;
  IoThreads& threads_;
  std::vector<Waiter> waiting_;
  std::vector<Waiter> served_;  // By the round that is under way.
  size_t step_ = 0;
  Alarm next_step_{loop_.io(), [this] { run_step(); }};
  Alarm overdue_{loop_.io(), [this] { report_delay(); }};
};

}  // namespace tenure
