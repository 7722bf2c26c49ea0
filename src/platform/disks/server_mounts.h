#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "platform/disks/nfs_watch.h"

namespace tenure {

// This host's mounts of NFS and SMB, in every mount namespace that a process is in.
struct ServerMounts {
  struct Nfs {
    std::filesystem::path process;  // The folder in /proc of one that has it.
    std::string point;              // As that process knows it.
    std::string network;            // Its network namespace, unless that is the caller's.
    NfsMount mount;

    bool is_own() const { return process.filename() == "self"; }
  };

  // `root` is where /sys and /proc are. It never waits for a server.
  explicit ServerMounts(const std::filesystem::path& root);

  std::vector<Nfs> nfs;  // In each namespace, an inner mount comes after an outer one.
  bool can_write_to_smb = false;
};

}  // namespace tenure
