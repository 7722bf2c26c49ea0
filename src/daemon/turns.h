#pragma once

#include <sys/types.h>

#include <asio/io_context.hpp>
#include <deque>
#include <functional>
#include <map>

#include "platform/alarm.h"

namespace tenure {

// Runs the work that clients cause, a little at a time. Timers and disk replies run in between, so
// a flood of it cannot delay a renewal. Users take turns, and each one's jobs run in order.
class Turns {
 public:
  explicit Turns(asio::io_context& io) : alarm_(io, [this] { run(); }) {}

  void add(std::function<void()> job, uid_t user = 0) {
    jobs_[user].push_back(std::move(job));
    alarm_.set(kLongAgo);
  }
  // No job runs meanwhile.
  void set_held(bool held) {
    held_ = held;
    alarm_.set(kLongAgo);
  }

 private:
  void run();

  std::map<uid_t, std::deque<std::function<void()>>> jobs_;
  uid_t served_last_ = 0;
  bool held_ = false;
  Alarm alarm_;
};

}  // namespace tenure
