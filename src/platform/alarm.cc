#include "platform/alarm.h"

#include <sys/timerfd.h>

#include <asio/posix/stream_descriptor.hpp>
#include <asio/post.hpp>

#include "base/on_exit.h"
#include "platform/clock.h"

namespace tenure {
namespace {

// The kernel's timer may be slewed by a tenth against our clock, so a long sleep stops short.
Duration sleep_for(Duration left) { return left > 1s ? left - left / 8 : std::max(left, 1us); }

}  // namespace

// One timer for all of a loop's alarms. Asio's would still wake the loop at a time that has been
// cancelled. Most deadlines are, and a wake costs twenty times as much as setting the timer again.
class Alarm::Clock : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit Clock(asio::io_context& io)
      : service(io), timer_(io, timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)) {}

  void place(Alarm& alarm, Time when) {
    if (alarm.place_ && (*alarm.place_)->first == when) return;
    if (alarm.place_) queue_.erase(*std::exchange(alarm.place_, {}));
    if (when != kNever) alarm.place_ = queue_.emplace(when, &alarm);
    arm();
  }

 private:
  void shutdown() override { is_paused_ = true; }

  void arm() {
    const Time due = queue_.empty() ? kNever : queue_.begin()->first;
    if (is_paused_ || std::exchange(armed_, due) == due) return;
    // A loop that has nothing else to do must be able to end.
    if (due == kNever) return timer_.cancel();
    const Duration sleep = sleep_for(due - host_now());
    const itimerspec setting{.it_value = {sleep / 1s, sleep % 1s / 1ns}};
    timerfd_settime(timer_.native_handle(), 0, &setting, nullptr);
    if (std::exchange(is_waiting_, true)) return;
    timer_.async_wait(timer_.wait_read, [this](asio::error_code) { ring_those_due(); });
  }

  // An alarm that is set meanwhile is either posted or later than `now`, so this ends.
  void ring_those_due() {
    is_waiting_ = false;
    armed_ = kNever;
    is_paused_ = true;
    const OnExit go_on([this] {
      is_paused_ = false;
      arm();
    });
    const Time now = host_now();
    while (!queue_.empty() && queue_.begin()->first <= now && !get_io_context().stopped()) {
      Alarm& alarm = *queue_.begin()->second;
      place(alarm, kNever);
      if (!alarm.posted_) alarm.check();
    }
  }

  asio::posix::stream_descriptor timer_;
  Queue queue_;
  Time armed_ = kNever;
  bool is_waiting_ = false;
  bool is_paused_ = false;
};

Alarm::Alarm(asio::io_context& io, std::function<void()> ring)
    : clock_(asio::use_service<Clock>(io)), ring_(std::move(ring)) {}

Alarm::~Alarm() { clock_.place(*this, kNever); }

// One that is posted keeps its old place until it has rung, since most are then set to that again.
void Alarm::set(Time when) {
  when_ = when;
  if (posted_) return;
  if (when == kNever || when > host_now()) return clock_.place(*this, when);
  posted_ = true;
  asio::post(clock_.get_io_context(), lifetime_.guard([this] {
    posted_ = false;
    check();
  }));
}

void Alarm::check() {
  if (host_now() < when_) return set(when_);
  when_ = kNever;
  const std::weak_ptr<void> alive = lifetime_.watch();
  ring_();
  if (!alive.expired() && when_ == kNever) set(kNever);
}

}  // namespace tenure
