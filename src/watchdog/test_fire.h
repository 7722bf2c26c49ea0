#pragma once

#include <optional>
#include <string>

#include "platform/event_loop.h"
#include "watchdog/devices/device.h"

namespace tenure {

// Starts the device and does not feed it, counting the seconds on stdout and in the feeder's note.
// It returns only if the host was not reset, and says why.
std::string test_fire(EventLoop& loop, Device& device, const std::optional<std::string>& state_dir);

}  // namespace tenure
