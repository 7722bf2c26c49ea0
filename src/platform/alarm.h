#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <functional>

#include "base/time.h"
#include "platform/lifetime.h"

namespace tenure {

// A timer on host_now(). It never rings early, from inside set(), or once destroyed.
class Alarm {
 public:
  Alarm(asio::io_context& io, std::function<void()> ring) : timer_(io), ring_(std::move(ring)) {}

  // Replaces the last setting; kNever cancels it. Only a time that is in the future, and earlier
  // than the last, costs a system call.
  void set(Time when);

 private:
  void check();

  asio::steady_timer timer_;
  std::function<void()> ring_;
  Time when_ = kNever;
  Time timer_due_ = kNever;
  bool posted_ = false;
  Lifetime lifetime_;
};

}  // namespace tenure
