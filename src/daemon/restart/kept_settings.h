#pragma once

// A copy of the settings that the daemon runs with. The file itself may be half edited when the
// daemon crashes, and a successor that cannot start gets the host reset.

#include <optional>
#include <string>

#include "base/result.h"

namespace tenure {

// In $RUNTIME_DIRECTORY, which systemd keeps in memory. Unset if there is no copy.
std::optional<std::string> kept_settings();

// Replaces the copy. After a failure there is none.
Result<> keep_settings(const std::string& text);

}  // namespace tenure
