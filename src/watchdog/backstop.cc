#include "watchdog/backstop.h"

#include <unistd.h>

#include <fstream>

namespace tenure {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kTimeForANote = 300ms;
constexpr Duration kRounding = 1ms;

}  // namespace

Backstop::Backstop(EventLoop& loop, Observe observe, std::function<void()> reset)
    : loop_(loop),
      observe_(std::move(observe)),
      next_look_(loop.io(), [this] { look(); }),
      reset_(loop.io(), std::move(reset)) {
  look();
}

// A chip can forget its settings in a suspend, and reboot() waits for devices while holders run.
void Backstop::reset_now() {
  std::ofstream("/proc/sysrq-trigger") << 'b';
  _exit(1);
}

void Backstop::look() {
  constexpr std::string_view kLate = "no renewal came, and the watchdog device did not fire";
  const FeederServer::Situation now = observe_();
  if (has_slept() && now.armed) return trip({Cause::kSuspended}, "it was suspended while armed");
  if (now.overdue) return trip({Cause::kDeviceFailed, std::string(kLate)}, kLate);
  next_look_.set(loop_.now() + kInterval);
}

// The two clocks differ by the time spent asleep. A pause between readings only widens the bounds.
bool Backstop::has_slept() {
  const Duration before = read_clock(CLOCK_MONOTONIC);
  const Duration since_boot = boot_time();
  const Duration slept_at_least = since_boot - read_clock(CLOCK_MONOTONIC) - kRounding;
  return slept_at_least > std::exchange(slept_at_most_, since_boot - before);
}

void Backstop::trip(ResetNote note, std::string_view why) {
  tripped_ = std::move(note);
  loop_.log(LogLevel::kError, fmt::format("resetting this host: {}", why));
  reset_.set(loop_.now() + kTimeForANote);
}

}  // namespace tenure
