#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

namespace tenure::libvirt {

// An image that may have a backing file, of which its XML says nothing.
struct Overlay {
  std::string image;  // Empty for a volume whose path only libvirtd knows.
  std::string format;
};
bool can_have_base(std::string_view format);
// The refusal of one whose header cannot be read.
std::string hides_its_base(const Overlay& overlay);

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
    std::string path;     // Empty if it is not local, or only libvirtd knows where its volume is.
    std::string address;  // Of a network disk, as in "rbd://pool/image". It is its identity.
    std::string url;      // How qemu-img would reach it.
    std::string detour;   // An element by which QEMU sees other bytes than those at either.
    bool shared = false;
    bool raw = false;                  // QEMU writes nothing to it before the CPUs run.
    std::string cache;                 // Its cache mode. Empty for libvirt's default.
    std::vector<std::string> servers;  // Of a network disk, or of its pool.

    const std::string& image() const { return local ? path : address; }
    bool is_direct() const { return cache == "none" || cache == "directsync"; }
  };

  std::string name;
  std::string uuid;
  pid_t pid = 0;
  std::string state;       // running, paused, ...
  std::string reason;      // For that state: user, migration, ...
  std::string job;         // start, migration in, migration out, save, ...
  unsigned job_flags = 0;  // Those of the call that began it.
  std::string lock_state;  // What its next resume will present. It may be an earlier QEMU's.
  std::vector<Lease> leases;
  std::vector<Disk> disks;             // Those that it can write.
  std::vector<std::string> read_only;  // Its other disks' images, and all backing files.
  std::vector<Disk> backing;           // Only those backing files.
  std::vector<std::string> cached;     // The paths that it reads through this host's page cache.
  std::vector<std::string> images;     // Every one, with backing files and block jobs' targets.
  std::vector<Overlay> overlays;       // libvirt has found the other backing files.
  std::vector<Disk> headed;            // Its qcow2 and VMDK images, which can name data files.
  std::vector<Disk> firmware;          // Its NVRAM, and a loader that it can write.
  bool reads_unknown_volume = false;   // One whose path only libvirtd knows.
  std::vector<std::string> fd_groups;  // By which images come as descriptors.
  // The SCSI <hostdev>s that it can write, as in "3:0:0:1" or "iscsi://IQN/1".
  std::vector<std::string> scsi_devices;
  // Its PCI and vhost-scsi <hostdev>s, as in "0000:03:00.0" or "naa.5001".
  std::vector<std::string> adapters;
  std::vector<std::string> memories;  // The files of its NVDIMMs and the like.
  // The target of a copy, and a backing file of it. QEMU may open that only at the pivot.
  std::vector<std::pair<std::string, std::string>> bases_of_copies;
  // A block job is ending, and a libvirtd that started now could not read this status.
  bool is_in_limbo = false;
  bool is_read_only_disk_in_limbo = false;  // The job is on a <readonly/> disk.
  std::vector<Disk> copies_of_shared;       // The targets of <shareable/> disks' block copies.
  uint64_t rescue = 0;  // The generation of the rescue that its definition came with, if any.
  bool is_rescued_at_home = false;  // That rescue is by the host that ran it last.

  // Not just for the length of a job. A guest that has arrived paused is so.
  bool stays_paused() const {
    // After a dump, these two run again.
    if (state == "crashed" || (state == "paused" && reason == "watchdog")) return has_no_job();
    return state == "paused" && (reason == "user" || reason == "ioerror");
  }
  bool has_no_job() const { return job.empty() || job == "none"; }
  bool is_starting() const { return job == "start"; }
  bool is_arriving() const { return job == "migration in"; }
  // With --copy-storage-all or -inc, QEMU writes the images while the source still runs.
  bool arrives_with_storage() const { return is_arriving() && (job_flags & 0xc0) != 0; }
  // With --persistent, it replaces the one that this host has.
  bool arrives_with_definition() const { return is_arriving() && (job_flags & 8) != 0; }
  bool is_being_saved() const { return job == "save"; }
  bool is_being_dumped() const { return job == "dump"; }
  bool is_leaving() const { return job == "migration out"; }
};

// Unset if the guest has gone. libvirtd replaces the file whole. `pools` has the storage pools'
// files.
std::optional<GuestStatus> read_guest_status(const std::filesystem::path& file,
                                             const std::filesystem::path& pools);

// Only its UUID, leases, disks, backing files, firmware and rescue, from a definition or a status.
// It has none if that cannot be read.
GuestStatus read_definition(const std::string& xml, const std::filesystem::path& pools);

// The files that the consoles and the like of a definition, or a device, write or replace.
std::vector<std::string> outputs_in(const std::string& xml);
// Only the sockets among them that the guest listens on.
std::vector<std::string> sockets_in(const std::string& xml);
// Empty if that backup is not served on a Unix socket.
std::string socket_of_backup(const std::string& backup);

// What a client's XML would add to a guest.
enum class Gain { kDisk, kNewCopy, kReusedCopy, kNewOverlays, kReusedOverlays };
struct Device {
  GuestStatus alone;               // A guest that has only that. It may have no images.
  std::optional<Overlay> overlay;  // libvirt is left to find its backing files.
};
Result<Device> read_device(const std::string& xml, Gain gain, const std::filesystem::path& pools);

struct Snapshot {
  bool runs = false;  // A revert to it starts a QEMU.
  bool has_memory_file = false;
  std::vector<std::string> overlaid;  // The targets of the disks that a revert gives a new overlay.
  std::vector<std::string> left_out;  // Those of the disks that it does not cover.
};
Snapshot read_snapshot(const std::string& snapshot);

struct Pool {
  std::string kind;
  std::vector<std::string> devices;
  std::string format;
  std::string name;
  std::string folder;
  std::vector<std::string> options;  // Of its mount.
};
// From a definition or a status.
Pool read_pool(const std::string& xml);

// The target of the first writable disk that uses io_uring, in a guest's definition.
std::optional<std::string> io_uring_disk(const std::string& definition);

}  // namespace tenure::libvirt
