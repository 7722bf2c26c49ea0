#pragma once

// What can be learnt of a Linux watchdog device without opening it, which would start or feed it.

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "watchdog/devices/device.h"

namespace tenure {

struct DeviceFacts {
  std::filesystem::path folder;  // In sysfs.
  std::string identity;
  Seconds timeout{};
  bool running = false;
  bool nowayout = false;
  bool caused_last_boot = false;  // Many drivers never say so.
  bool alarm_only = false;        // Linux 6.1 says so only to whoever opens it.

  bool is_softdog() const { return identity == "Software Watchdog"; }
};

// Errors give the remedy. /sys and /proc are looked for under `root`.
Result<DeviceFacts> inspect_device(const std::string& path,
                                   const std::filesystem::path& root = "/");

// Empty if this process may not read it.
std::string read_kernel_log();

struct DeviceUser {
  pid_t pid = 0;
  std::string name;

  // How to make it let go.
  std::string remedy() const;
};

// Another process that has the device open, among those that this one may look into.
std::optional<DeviceUser> find_device_user(const std::string& path,
                                           const std::filesystem::path& root = "/");

}  // namespace tenure
