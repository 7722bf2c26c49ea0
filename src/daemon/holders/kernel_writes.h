#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "daemon/holders/late_writes.h"
#include "platform/event_loop.h"
#include "platform/io_threads.h"
#include "platform/lifetime.h"

namespace tenure {

// A queue of waits for LateWrites, which it runs off the event loop. Those that are asked for
// together share one round, so holders that must not hold each other up need a queue each.
//
// It keeps nothing that a restart could lose.
class KernelWrites {
 public:
  // Hears what LateWrites::await returned.
  using Ended = std::function<void(bool shared_storage)>;

  KernelWrites(EventLoop& loop, IoThreads& threads, std::shared_ptr<LateWrites> late_writes)
      : loop_(loop), threads_(threads), late_writes_(std::move(late_writes)) {}

  // Runs `ended` once all that are pending now have ended, unless `owner` has expired by then.
  // Meanwhile `delay` hears each new cause, if the wait is long enough to notice.
  void await(const LateWrites::Scope& scope, std::weak_ptr<void> owner, Ended ended, Delay delay);
  bool is_idle() const { return next_.waiters.empty() && running_.waiters.empty(); }

 private:
  struct Waiter {
    std::weak_ptr<void> owner;
    Ended ended;
    Delay delay;
    std::string told;
  };
  struct Round {
    LateWrites::Scope scope;
    std::vector<Waiter> waiters;
  };
  // What the round waits for now. Its thread may outlive this object.
  class Cause {
   public:
    void set(std::string text);
    std::string get() const;

   private:
    mutable std::mutex mutex_;
    std::string text_;
  };

  void run_round();
  void end_round(const Result<bool>& result);
  void tell_waiters();
  void report_delay();

  EventLoop& loop_;
  IoThreads& threads_;
  std::shared_ptr<LateWrites> late_writes_;
  Round next_;
  Round running_;
  std::string last_failure_;
  std::shared_ptr<Cause> cause_ = std::make_shared<Cause>();
  Alarm next_round_{loop_.io(), [this] { run_round(); }};
  Alarm next_telling_{loop_.io(), [this] { tell_waiters(); }};
  Alarm overdue_{loop_.io(), [this] { report_delay(); }};
  Lifetime lifetime_;
};

}  // namespace tenure
