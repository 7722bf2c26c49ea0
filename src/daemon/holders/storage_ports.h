#pragma once

#include <array>
#include <cstdint>
#include <vector>

namespace tenure {

struct StoragePorts {
  uint16_t first = 0;
  uint16_t last = 0;
  bool serve_blocks = false;
};

inline constexpr uint16_t kNfsPort = 2049;
inline constexpr StoragePorts kCephPorts{6800, 7568, true};
// Many services use ports in that range, but a client of Ceph first connects to a monitor.
inline constexpr std::array<StoragePorts, 2> kCephMonitorPorts{{{3300, 3300}, {6789, 6789}}};
// The usual ones of iSCSI, NVMe, NBD, Ceph, NFS, and SMB twice.
inline constexpr std::array<StoragePorts, 7> kStoragePorts{{{3260, 3260, true},
                                                            {4420, 4420, true},
                                                            {10809, 10809, true},
                                                            kCephPorts,
                                                            {kNfsPort, kNfsPort},
                                                            {139, 139},
                                                            {445, 445}}};

inline bool is_among(uint16_t port, StoragePorts ports) {
  return port >= ports.first && port <= ports.last;
}

inline std::vector<StoragePorts> ports_of_storage_clients() {
  std::vector<StoragePorts> found(kCephMonitorPorts.begin(), kCephMonitorPorts.end());
  for (const StoragePorts ports : kStoragePorts) {
    if (ports.first != kCephPorts.first) found.push_back(ports);
  }
  return found;
}

}  // namespace tenure
