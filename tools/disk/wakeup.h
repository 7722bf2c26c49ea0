#pragma once

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <utility>

#include "disk/clock.h"

namespace tenure::disk {

// A timer that rings once, at the earliest time asked for since it last rang. Unlike a host's
// Alarm, it runs on the clock of the history, to the nanosecond.
class Wakeup {
 public:
  Wakeup(asio::io_context& io, std::function<void()> ring) : timer_(io), ring_(std::move(ring)) {}

  void ring_by(Instant when) {
    if (when >= set_for_) return;
    set_for_ = when;
    timer_.expires_at(when);
    timer_.async_wait([this](std::error_code cancelled) {
      if (cancelled) return;
      set_for_ = Instant::max();
      ring_();
    });
  }

 private:
  asio::steady_timer timer_;
  std::function<void()> ring_;
  Instant set_for_ = Instant::max();
};

}  // namespace tenure::disk
