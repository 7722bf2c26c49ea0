#pragma once

// The shared devices that this host has mounted, whoever did it. A mount asks nobody, so its leases
// can only follow it: see journal/bugs/V86.md.

#include <optional>
#include <string>
#include <vector>

#include "libvirt/libvirtd.h"

namespace tenure::libvirt {

struct SharedMount {
  std::string device;  // By a path that the map knows, if it knows one.
  bool writable = false;
  bool is_clustered = false;

  auto operator<=>(const SharedMount&) const = default;
};

// Such a path, if the block device has an identity and its array is known, as a guest's disk must.
// The LUNs of the host's own system and of its lock disks' files do not count: they stay mounted
// while the daemon runs, so their leases would keep it from ever leaving.
std::optional<std::string> path_if_shared(const std::string& device, const Settings& settings);

// In any mount namespace, with the other devices of a Btrfs, and external journals and logs.
std::vector<SharedMount> shared_mounts(const Settings& settings);

}  // namespace tenure::libvirt
