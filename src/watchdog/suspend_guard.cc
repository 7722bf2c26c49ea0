#include "watchdog/suspend_guard.h"

#include <unistd.h>

#include <fstream>

namespace tenure {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kTimeForANote = 300ms;
constexpr Duration kRounding = 1ms;

// A chip can forget its settings in a suspend, and reboot() waits for devices while holders run.
[[noreturn]] void reset_now() {
  std::ofstream("/proc/sysrq-trigger") << 'b';
  _exit(1);
}

}  // namespace

SuspendGuard::SuspendGuard(EventLoop& loop, std::function<bool()> armed)
    : loop_(loop), armed_(std::move(armed)), alarm_(loop.io(), [this] { look(); }) {
  look();
}

// The two clocks differ by the time spent asleep. A pause between readings only widens the bounds.
void SuspendGuard::look() {
  if (tripped_) reset_now();
  const Duration before = read_clock(CLOCK_MONOTONIC);
  const Duration since_boot = boot_time();
  const Duration slept_at_least = since_boot - read_clock(CLOCK_MONOTONIC) - kRounding;
  tripped_ = slept_at_least > slept_at_most_ && armed_();
  slept_at_most_ = since_boot - before;
  if (tripped_) loop_.log(LogLevel::kError, "resetting this host, which was suspended while armed");
  alarm_.set(loop_.now() + (tripped_ ? kTimeForANote : kInterval));
}

}  // namespace tenure
