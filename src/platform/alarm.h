#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <map>
#include <optional>

#include "base/time.h"
#include "platform/lifetime.h"

namespace tenure {

// A timer on host_now(). It never rings early, from inside set(), or once destroyed. Only its
// loop's thread may use it.
class Alarm {
 public:
  Alarm(asio::io_context& io, std::function<void()> ring);
  ~Alarm();

  // Replaces the last setting; kNever cancels it. It costs a system call only if it changes when
  // the loop's next alarm is due.
  void set(Time when);

 private:
  class Clock;
  using Queue = std::multimap<Time, Alarm*>;

  void check();

  Clock& clock_;
  std::function<void()> ring_;
  Time when_ = kNever;
  std::optional<Queue::iterator> place_;
  bool posted_ = false;
  Lifetime lifetime_;
};

}  // namespace tenure
