#pragma once

#include <filesystem>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "platform/disks/lock_disks.h"

namespace tenure {

struct ServerMounts;

// How many requests this host's connections to shared storage take at once, as of one moment.
//
// Nothing says which connections the images on an array use. So each counts for every array, unless
// its portal is known to be another's.
class HostQueues {
 public:
  using Portals = std::set<std::string>;
  struct LockDisk {
    std::string address;
    std::filesystem::path device;  // Its folder in sysfs, if it has one.
    Portals known{};               // Those through which it has been reached before.
  };

  // `root` is where /sys and /proc are. It never waits for an array.
  HostQueues(const std::filesystem::path& root, const std::vector<LockDisk>& disks);

  // To the array of that lock disk.
  size_t depth(size_t disk) const;
  const Portals& portals(size_t disk) const { return portals_[disk]; }
  // The most to any array. `uncounted` is the operator's word on the connections that Linux does
  // not show, which a host with a writable pNFS mount must have.
  Result<size_t> deepest(std::optional<uint32_t> uncounted) const;

 private:
  struct Queue {
    Portals portals;  // Empty if it can lead anywhere.
    size_t limit = 0;
  };

  void add_adapters(const std::filesystem::path& root, const std::vector<LockDisk>& disks);
  void add_nbd_devices(const std::filesystem::path& root, const std::vector<LockDisk>& disks);
  void add_nfs_mounts(const std::filesystem::path& root, const std::vector<LockDisk>& disks,
                      const ServerMounts& mounts);
  bool may_lead_to(size_t disk, const Queue& queue) const;

  std::vector<Portals> portals_;  // Of each lock disk.
  std::vector<Queue> queues_;
  std::set<size_t> absent_;  // Lock disks whose devices have never appeared.
  std::string parallel_mount_;
};

// Keeps HostQueues::deepest up to date.
class QueueWatch {
 public:
  explicit QueueWatch(LockDisks addresses, std::optional<uint32_t> uncounted = {},
                      std::filesystem::path root = "/", Duration period = 500ms);

  Result<size_t> depth() const;

 private:
  void look();

  const LockDisks addresses_;
  std::vector<HostQueues::LockDisk> disks_;
  const std::optional<uint32_t> uncounted_;
  const std::filesystem::path root_;
  mutable std::mutex mutex_;
  Result<size_t> depth_;
  std::jthread looker_;
};

}  // namespace tenure
