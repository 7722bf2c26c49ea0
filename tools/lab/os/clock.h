#pragma once

// The lab's clock is the machine's CLOCK_MONOTONIC. All its processes share it, and no host's
// `clock_rate` touches it.

#include <asio/io_context.hpp>
#include <asio/steady_timer.hpp>
#include <chrono>
#include <memory>

#include "base/time.h"

namespace tenure::lab {

inline Duration now() {
  return std::chrono::floor<Duration>(std::chrono::steady_clock::now().time_since_epoch());
}

// Runs `action` at `when`, unless the timer is set again or cancelled first. An action that was
// already due may still run.
template <typename Action>
void set_timer(asio::steady_timer& timer, Duration when, Action action) {
  timer.expires_at(std::chrono::steady_clock::time_point(when));
  timer.async_wait([action = std::move(action)](std::error_code cancelled) mutable {
    if (!cancelled) action();
  });
}

template <typename Action>
void run_at(asio::io_context& io, Duration when, Action action) {
  auto timer = std::make_shared<asio::steady_timer>(io);
  set_timer(*timer, when, [timer, action = std::move(action)]() mutable { action(); });
}

}  // namespace tenure::lab
