#pragma once

#include <string>

#include "platform/file_descriptor.h"
#include "watchdog/device.h"
#include "watchdog/state_file.h"

namespace tenure {

// A real watchdog, such as /dev/watchdog0.
class LinuxDevice final : public Device {
 public:
  explicit LinuxDevice(std::string path) : path_(std::move(path)) {}

  Result<bool> running() override;
  Result<Seconds> open() override;
  Result<Seconds> set_timeout(Seconds timeout) override;
  Result<> ping() override;
  Result<> stop() override;

 private:
  Result<std::string> sysfs_folder() const;
  Result<Seconds> check_driver();
  tl::unexpected<std::string> cannot(std::string_view action) const;

  std::string path_;
  StateFile state_;
  FileDescriptor device_;
};

}  // namespace tenure
