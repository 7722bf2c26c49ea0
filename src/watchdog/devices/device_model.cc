#include "watchdog/devices/device_model.h"

namespace tenure {

void DeviceModel::close() {
  if (check_open()) fires_at_ = clock_() + resets_within(timeout_);
  open_ = false;
}

Result<Seconds> DeviceModel::open() {
  if (open_) return failure("the device is busy");
  open_ = true;
  return ping().map([&] { return timeout_; });
}

Result<Seconds> DeviceModel::set_timeout(Seconds timeout) {
  if (auto usable = check_open(); !usable) return tl::make_unexpected(usable.error());
  if (traits_.fixed) return failure("the timeout is fixed");
  if (timeout < 1s || timeout > 1h) return failure("the timeout is out of range");
  timeout_ = (timeout + traits_.step - 1s) / traits_.step * traits_.step;
  return ping().map([&] { return timeout_; });
}

Result<> DeviceModel::ping() {
  return check_open().map([&] { fires_at_ = clock_() + resets_within(timeout_); });
}

Result<> DeviceModel::stop() {
  return check_open().map([&] {
    fires_at_ = kNever;
    open_ = false;
  });
}

Result<> DeviceModel::check_open() const {
  if (fired()) return failure("the device has fired");
  if (!open_) return failure("the device is not open");
  return {};
}

}  // namespace tenure
