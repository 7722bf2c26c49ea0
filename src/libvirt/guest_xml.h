#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace tenure::libvirt {

// What libvirtd has saved about a guest that has a QEMU.
struct GuestStatus {
  struct Lease {
    std::string lockspace;
    std::string key;
    std::string path;
  };
  struct Disk {
    std::string target;  // As in "vda".
    // libvirt's driver sees only local disks: files, block devices and volumes of pools.
    bool local = false;
    std::string path;  // Empty if it is not local, or only libvirtd knows where its volume is.
    bool shared = false;
    bool raw = false;                  // QEMU writes nothing to it before the CPUs run.
    std::string cache;                 // Its cache mode. Empty for libvirt's default.
    std::vector<std::string> servers;  // Of a network disk.

    bool is_direct() const { return cache == "none" || cache == "directsync"; }
  };

  std::string name;
  std::string uuid;
  pid_t pid = 0;
  std::string state;       // running, paused, ...
  std::string reason;      // For that state: user, migration, ...
  std::string job;         // start, migration in, migration out, save, ...
  std::string lock_state;  // What its next resume will present. It may be an earlier QEMU's.
  std::vector<Lease> leases;
  std::vector<Disk> disks;             // Those that it can write.
  std::vector<std::string> read_only;  // The paths of its other disks, and of all backing files.
  std::vector<std::string> cached;     // The paths that it reads through this host's page cache.
  std::vector<std::string> images;  // Every local path, with backing files and block jobs' targets.

  bool is_starting() const { return job == "start"; }
  bool is_arriving() const { return job == "migration in"; }
  bool is_leaving() const { return job == "migration out"; }
};

// Unset if the guest has gone. libvirtd replaces the file whole. `pools` has the storage pools'
// files.
std::optional<GuestStatus> read_guest_status(const std::filesystem::path& file,
                                             const std::filesystem::path& pools);

std::vector<GuestStatus::Disk> writable_disks(const std::string& definition,
                                              const std::filesystem::path& pools);

std::string uuid_in(const std::string& definition);

// The target of the first writable disk that uses io_uring, in a guest's definition.
std::optional<std::string> io_uring_disk(const std::string& definition);

}  // namespace tenure::libvirt
