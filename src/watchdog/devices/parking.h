#pragma once

#include <functional>

#include "watchdog/devices/device_facts.h"

namespace tenure {

// Stops a device that has `nowayout` by parking it: it runs on with a long timeout, and is fed for
// as long as this process lives. Any other device is passed through.
//
// No promise is ever made with such a timeout. So the device itself tells the next feeder that it
// may take over, and no file can be lost or out of date.
class Parking final : public Device {
 public:
  static constexpr Seconds kLeastParked = 120s;

  Parking(Device& device, std::function<Result<DeviceFacts>()> inspect)
      : device_(device), inspect_(std::move(inspect)) {}

  static bool is_parked(const DeviceFacts& facts) {
    return facts.running && facts.nowayout && facts.timeout >= kLeastParked;
  }

  // Takes over a device that an earlier feeder parked, even one that is unfit to be armed, which
  // would otherwise reset the host. Call it before anything else.
  Result<> adopt();
  // Call it more often than the shortest timeout. Now and then it tries again to adopt.
  void tend();
  // How soon the host is reset if this process ends, while parked.
  std::optional<Seconds> parked_for() const;

  Result<bool> running() override;
  Result<bool> check_set_up() const override { return device_.check_set_up(); }
  Result<Seconds> open() override;
  Result<Seconds> set_timeout(Seconds timeout) override;
  Result<> ping() override { return device_.ping(); }
  Result<> stop() override;
  Duration resets_within(Seconds timeout) const override { return device_.resets_within(timeout); }

 private:
  static constexpr unsigned kTendsPerAdoption = 20;

  bool looks_parked() const { return inspect_().map(is_parked).value_or(false); }

  Device& device_;
  std::function<Result<DeviceFacts>()> inspect_;
  bool opened_ = false;  // Ever.
  bool parked_ = false;
  unsigned tended_ = 0;
  Seconds timeout_{};
};

}  // namespace tenure
