#pragma once

#include <asio/io_context.hpp>
#include <deque>
#include <functional>

#include "platform/alarm.h"

namespace tenure {

// Runs the work that clients cause, in order and a little at a time. Timers and disk replies run
// in between, so a flood of it cannot delay a renewal.
class Turns {
 public:
  explicit Turns(asio::io_context& io) : alarm_(io, [this] { run(); }) {}

  void add(std::function<void()> job) {
    jobs_.push_back(std::move(job));
    alarm_.set(kLongAgo);
  }

 private:
  void run();

  std::deque<std::function<void()>> jobs_;
  Alarm alarm_;
};

}  // namespace tenure
