#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>

namespace tenure::libvirt {

// libvirtd does not tell a hook which file it restores a guest from. But it has that file open, or
// a helper of its has. The result is a path in /proc.
std::optional<std::filesystem::path> find_save_file(pid_t libvirtd, const std::string& uuid);

}  // namespace tenure::libvirt
