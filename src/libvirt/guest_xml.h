#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>

namespace tenure::libvirt {

// What libvirtd has saved about a guest that has a QEMU.
struct GuestStatus {
  pid_t pid = 0;
  std::string state;                               // running, paused, ...
  std::string reason;                              // For that state: user, migration, ...
  std::string lock_state;                          // What its next resume will present.
  std::map<std::string, std::string> lease_paths;  // Of each <lease>, by Tenure's name for it.
};

// Unset if the guest has gone. libvirtd replaces the file whole.
std::optional<GuestStatus> read_guest_status(const std::string& path);

// The target of the first writable disk that uses io_uring, in a guest's definition.
std::optional<std::string> io_uring_disk(const std::string& definition);

}  // namespace tenure::libvirt
