#include "watchdog/devices/parking.h"

namespace tenure {

Result<> Parking::adopt() {
  return running().and_then([&](bool promised) -> Result<> {
    if (promised || !looks_parked()) return {};
    return open().and_then([&](Seconds) { return stop(); });
  });
}

void Parking::tend() {
  if (parked_) std::ignore = device_.ping();
}

std::optional<Seconds> Parking::parked_for() const {
  return parked_ ? std::optional(timeout_) : std::nullopt;
}

Result<bool> Parking::running() {
  if (parked_) return false;
  return device_.running().map([&](bool running) { return running && !looks_parked(); });
}

Result<Seconds> Parking::open() {
  if (!parked_) return device_.open().map([&](Seconds timeout) { return timeout_ = timeout; });
  return device_.ping().map([&] {
    parked_ = false;
    return timeout_;
  });
}

Result<Seconds> Parking::set_timeout(Seconds timeout) {
  return device_.set_timeout(timeout).map([&](Seconds chosen) { return timeout_ = chosen; });
}

Result<> Parking::stop() {
  if (!inspect_().map(&DeviceFacts::nowayout).value_or(false)) return device_.stop();
  // The longest leaves time for a shutdown, and the others suit smaller counters.
  for (const Seconds timeout : {600s, 240s, kLeastParked}) {
    if (set_timeout(timeout)) break;
  }
  parked_ = true;
  return device_.ping();
}

}  // namespace tenure
