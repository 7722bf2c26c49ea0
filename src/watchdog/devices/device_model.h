#pragma once

#include <functional>

#include "base/time.h"
#include "watchdog/devices/device.h"

namespace tenure {

struct DeviceTraits {
  Seconds timeout = 60s;  // Until one is set.
  Seconds step = 1s;      // Timeouts are rounded up to a multiple of this.
  bool fixed = false;     // The timeout cannot be set.
  int counts = 1;         // How many timeouts pass before the reset.
};

// A Linux watchdog device with magic close, on the given clock. Its owner resets the host at
// fires_at(), and makes a new model for the next boot. After that time no call has any effect.
class DeviceModel final : public Device {
 public:
  explicit DeviceModel(std::function<Time()> clock, DeviceTraits traits = {})
      : clock_(std::move(clock)), traits_(traits), timeout_(traits.timeout) {}

  // kNever while the timer is stopped.
  Time fires_at() const { return fires_at_; }
  bool fired() const { return clock_() >= fires_at_; }

  // Any close but the magic one, as when the feeder dies. It pings, if the device was open.
  void close();

  Result<bool> running() override { return fires_at_ != kNever; }
  Result<Seconds> open() override;
  Result<Seconds> set_timeout(Seconds timeout) override;
  Result<> ping() override;
  Result<> stop() override;
  Duration resets_within(Seconds timeout) const override { return traits_.counts * timeout; }

 private:
  Result<> check_open() const;

  std::function<Time()> clock_;
  DeviceTraits traits_;
  Seconds timeout_;
  Time fires_at_ = kNever;
  bool open_ = false;
};

}  // namespace tenure
