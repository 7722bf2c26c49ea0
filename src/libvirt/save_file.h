#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace tenure::libvirt {

inline constexpr std::string_view kSaveMagic = "LibvirtQemudSave";

// For the process that is about to become a QEMU. libvirtd has given it the file to restore the
// guest from, or a pipe from the helpers that read and unpack it. The result is a path in /proc.
// Unset at a boot, and if those helpers have already ended.
std::optional<std::filesystem::path> find_own_save_file(const std::string& uuid);

}  // namespace tenure::libvirt
