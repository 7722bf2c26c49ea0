#pragma once

// A copy of the settings that the daemon runs with. The file itself may be half edited when the
// daemon crashes, and a successor that cannot start gets the host reset.

#include <optional>
#include <string>

#include "images/storage.h"

#include "base/result.h"

namespace tenure {

// In $RUNTIME_DIRECTORY, which systemd keeps in memory. Unset if there is no copy.
std::optional<std::string> kept_settings();

// Replaces the copy. After a failure there is none.
Result<> keep_settings(const std::string& text);

// An earlier release accepted more. Such a line must be free to go, unless it does name something.
void drop_mistyped(ImageNames& names);

}  // namespace tenure
