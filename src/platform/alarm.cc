#include "platform/alarm.h"

#include <asio/post.hpp>

#include "platform/clock.h"

namespace tenure {
namespace {

// Asio's clock may be slewed by a tenth against ours, so a long sleep stops short.
Duration sleep_for(Duration left) { return left > 1s ? left - left / 8 : left; }

}  // namespace

void Alarm::set(Time when) {
  when_ = when;
  if (posted_ || when == kNever) return;
  const Time now = host_now();
  if (when <= now) {
    posted_ = true;
    asio::post(timer_.get_executor(), lifetime_.guard([this] {
      posted_ = false;
      check();
    }));
  } else if (when < timer_due_) {
    timer_due_ = when;
    timer_.expires_after(sleep_for(when - now));
    timer_.async_wait(lifetime_.guard([this](asio::error_code cancelled) {
      if (cancelled) return;
      timer_due_ = kNever;
      check();
    }));
  }
}

void Alarm::check() {
  if (host_now() < when_) return set(when_);
  when_ = kNever;
  ring_();
}

}  // namespace tenure
