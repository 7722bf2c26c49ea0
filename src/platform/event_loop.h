#pragma once

#include <asio/io_context.hpp>
#include <string>

#include "base/env.h"
#include "base/scheduler.h"
#include "base/task.h"
#include "platform/alarm.h"
#include "platform/buffer_pool.h"
#include "platform/clock.h"
#include "platform/log.h"

namespace tenure {

// The real Env: one thread's Asio loop, with its Scheduler. Declare it before all that uses it.
class EventLoop final : public Env {
 public:
  // Logs go to stderr under the name `program`.
  explicit EventLoop(const std::string& program, LogLevel least = LogLevel::kInfo);

  asio::io_context& io() { return io_; }
  Scheduler& scheduler() { return scheduler_; }
  BufferPool& buffers() { return buffers_; }

  // Runs until stop(), even with nothing to do.
  void run();
  void stop() { io_.stop(); }

  // Runs the loop until `task` ends, and returns its result.
  template <typename T>
  T complete(Task<T> task) {
    task.start();
    run_until([&] { return task.done(); });
    return task.await_resume();
  }

  // Runs the loop for that long.
  void run_for(Duration time);

  // Checks `condition` after each handler. stop() does not end it.
  void run_until(const std::function<bool()>& condition);

  Time now() override { return host_now(); }
  WallTime wall_time() override {
    return std::chrono::floor<Duration>(std::chrono::system_clock::now());
  }
  uint64_t random() override;
  void wake_at(Time when) override { alarm_.set(when); }
  bool logs(LogLevel level) const override { return level >= least_; }
  void log(LogLevel level, std::string_view message) override;
  void flush_log() { log_.flush(); }
  uint64_t dropped_log_lines() const { return log_.dropped(); }

 private:
  Log log_;
  LogLevel least_;
  Scheduler scheduler_{*this};  // Outlives io_, whose unrun handlers may own coroutines.
  asio::io_context io_{1};
  Alarm alarm_{io_, [this] { scheduler_.run(); }};
  BufferPool buffers_{io_};
};

}  // namespace tenure
