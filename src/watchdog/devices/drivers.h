#pragma once

// What Linux's watchdog drivers do that sysfs does not show. It was read from the sources of 6.1
// and 6.12, and each driver is known by its identity.

#include <functional>

#include "watchdog/devices/device_facts.h"

namespace tenure {

// The longest that the chip takes to reset the host, after a feed with that timeout.
Duration allowance(const DeviceFacts& facts, Seconds timeout);

// Fails, with the remedy, if the device may never reset the host.
Result<> check_not_inert(const DeviceFacts& facts, bool allow_softdog,
                         const std::function<std::string()>& kernel_log = read_kernel_log,
                         const std::filesystem::path& root = "/");

// Fails, with the remedy, if the kernel would stop the timer while the host can still write.
Result<> check_never_stopped(const DeviceFacts& facts, const std::filesystem::path& root = "/");

}  // namespace tenure
