#pragma once

// Ways for a holder's child to lose one of the signs by which the daemon follows it.

#include <filesystem>
#include <optional>

namespace blackbox {

// Waits for the daemon to move this process into a cgroup, and returns that folder. `hierarchy` is
// where cgroup v2 is mounted, or empty if the daemon cannot make cgroups.
std::optional<std::filesystem::path> await_own_cgroup(const std::string& hierarchy);
bool leave_cgroup(const std::filesystem::path& cgroup);
bool shed_mark();

}  // namespace blackbox
