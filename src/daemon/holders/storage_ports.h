#pragma once

// The TCP ports that lead to storage: the usual ones, and those of this host's own servers.

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

namespace tenure {

struct StoragePorts {
  uint16_t first = 0;
  uint16_t last = 0;
  bool serve_blocks = false;
};

inline constexpr uint16_t kNfsPort = 2049;
inline constexpr StoragePorts kCephPorts{6800, 7568, true};

inline bool is_among(uint16_t port, StoragePorts ports) {
  return port >= ports.first && port <= ports.last;
}

// Adds those of the NBD servers among `lock_disks`, and of the host's iSCSI sessions, NVMe
// controllers and mounts of NFS and SMB. None is ever forgotten. /proc and /sys are looked for
// under `root`.
void note_ports_of_servers(const std::vector<std::string>& lock_disks,
                           const std::filesystem::path& root = "/");

// Of those that have been noted. No ledger shows who connects to such a socket.
bool is_a_lock_disk_behind_a_unix_socket();

bool serves_storage(uint16_t port);
bool serves_blocks(uint16_t port);
// Whether a connection to it shows a program to be its own client of a storage server.
bool marks_a_storage_client(uint16_t port);

}  // namespace tenure
