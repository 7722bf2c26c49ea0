#pragma once

#include <chrono>

#include "base/result.h"
#include "base/time.h"

namespace tenure {

using Seconds = std::chrono::seconds;

// A watchdog device, as the feeder uses it. Each call has taken effect when it returns.
// Destroying an open device closes it, which pings it.
class Device {
 public:
  virtual ~Device() = default;

  // Keeps other feeders out from now on, whether or not the device is fit for use.
  virtual Result<> lock() { return {}; }

  // Whether the timer is running, found without opening the device. No other feeder can start it
  // between this call and open().
  virtual Result<bool> running() = 0;

  // Whether it is a real device. Fails, with the remedy, if the kernel is set up to stop it.
  virtual Result<bool> check_set_up() const { return false; }

  // Starts the timer, or pings it if it is running. Returns the timeout.
  virtual Result<Seconds> open() = 0;
  // Pings too. Returns the timeout that the driver chose, which may be longer.
  virtual Result<Seconds> set_timeout(Seconds timeout) = 0;
  virtual Result<> ping() = 0;
  // The magic close, which stops the timer.
  virtual Result<> stop() = 0;

  // The longest that the chip takes to reset the host, after a feed with that timeout.
  virtual Duration resets_within(Seconds timeout) const { return timeout; }
};

}  // namespace tenure
