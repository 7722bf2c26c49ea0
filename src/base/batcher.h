#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "base/scheduler.h"

namespace tenure {

// Shares one piece of work among all who ask while the previous one is under way, so that batches
// grow by themselves under load.
template <typename T>
class Batcher {
 public:
  Batcher(Scheduler& scheduler, std::function<Task<T>()> work)
      : scheduler_(scheduler), work_(std::move(work)) {}

  // Returns the result of a run that starts after this call.
  Task<T> next() {
    const std::shared_ptr<Run> run = request();
    co_await run->ended.until([&] { return run->result.has_value(); });
    co_return *run->result;
  }

  // Makes sure of such a run, without waiting for it.
  void start() { request(); }
  bool busy() const { return busy_; }
  // Whether anybody still waits for the run that is under way.
  bool is_awaited() const { return running_.use_count() > 1; }

 private:
  struct Run {
    Signal ended;
    std::optional<T> result;
  };

  std::shared_ptr<Run> request() {
    if (!next_) next_ = std::make_shared<Run>(scheduler_);
    if (!std::exchange(busy_, true)) runner_.emplace(keep_running()).start();
    return next_;
  }

  Task<> keep_running() {
    while (next_) {
      co_await scheduler_.yield();
      const std::shared_ptr<Run> run = std::exchange(next_, nullptr);
      running_ = run;
      run->result.emplace(co_await work_());
      run->ended.notify();
    }
    busy_ = false;
  }

  Scheduler& scheduler_;
  std::function<Task<T>()> work_;
  std::shared_ptr<Run> next_;
  std::weak_ptr<Run> running_;
  bool busy_ = false;
  std::optional<Task<>> runner_;
};

}  // namespace tenure
