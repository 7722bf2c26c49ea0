#pragma once

#include <string>

#include "platform/file_descriptor.h"
#include "watchdog/devices/device_facts.h"
#include "watchdog/devices/state_file.h"

namespace tenure {

// A real watchdog, such as /dev/watchdog0. Wrap it in a Parking, in case it cannot be stopped.
class LinuxDevice final : public Device {
 public:
  LinuxDevice(std::string path, bool allow_softdog)
      : path_(std::move(path)), allow_softdog_(allow_softdog) {}

  Result<DeviceFacts> inspect() const { return inspect_device(path_); }

  Result<> lock() override;
  // Also fails if the device is inert, would be stopped, or is open in another program.
  Result<bool> running() override;
  Result<bool> check_set_up() const override;
  Result<Seconds> open() override;
  Result<Seconds> set_timeout(Seconds timeout) override;
  Result<> ping() override;
  Result<> stop() override;
  Duration resets_within(Seconds timeout) const override;

 private:
  Result<> check_no_other_user() const;
  Result<Seconds> check_driver();
  tl::unexpected<std::string> cannot(std::string_view action, std::string_view remedy = "") const;

  std::string path_;
  bool allow_softdog_;
  DeviceFacts facts_;  // As lock() last found them.
  FeederLock lock_;
  FileDescriptor device_;
};

}  // namespace tenure
