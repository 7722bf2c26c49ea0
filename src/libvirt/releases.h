#pragma once

// The preloaded library stands in front of functions that are private to libvirt, and each release
// has new ways to reach an image. So only the releases on which scripts/test-libvirt has passed
// start guests and change images. Guests that run keep their leases under any release.

#include <sys/types.h>

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"

namespace tenure::libvirt {

inline constexpr std::string_view kHowToGetTested =
    "Install one of those, or a newer tenure-libvirt, and restart libvirtd";

// As in "12.1.0". Unset if that process runs a tested one, or none, or if the lock manager is off.
// Only root can tell for a process of root's.
std::optional<std::string> untested_release(pid_t process);
std::string refusal_of(const std::string& release);

Result<> check_release(pid_t process);

}  // namespace tenure::libvirt
