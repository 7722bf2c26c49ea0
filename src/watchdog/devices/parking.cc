#include "watchdog/devices/parking.h"

namespace tenure {

// The second look counts, since no other feeder can arm the device after the lock.
Result<> Parking::adopt() {
  if (opened_ || !looks_parked()) return {};
  return device_.lock().and_then([&]() -> Result<> {
    if (!looks_parked()) return {};
    return open().and_then([&](Seconds) { return stop(); });
  });
}

void Parking::tend() {
  if (parked_) std::ignore = device_.ping();
  if (++tended_ % kTendsPerAdoption == 0) std::ignore = adopt();
}

std::optional<Seconds> Parking::parked_for() const {
  return parked_ ? std::optional(timeout_) : std::nullopt;
}

Result<bool> Parking::running() {
  return device_.running().map(
      [&](bool running) { return running && !parked_ && !looks_parked(); });
}

Result<Seconds> Parking::open() {
  if (!parked_) {
    return device_.open().map([&](Seconds timeout) {
      opened_ = true;
      return timeout_ = timeout;
    });
  }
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
