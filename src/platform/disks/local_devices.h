#pragma once

// Storage that no other host can reach. A SAS or RAID adapter and a virtual machine's disk can lead
// to an array, so they do not count.

#include <filesystem>
#include <string>

namespace tenure {

// `device` is a folder in sysfs. It asks no file server. What cannot be read is not local.
bool is_local_device(const std::filesystem::path& device);
// Whether that lock disk is such a device, a file, or a server's Unix socket. The hosts then share
// such things, so no device is known to be local.
bool looks_local(const std::string& lock_disk);

}  // namespace tenure
