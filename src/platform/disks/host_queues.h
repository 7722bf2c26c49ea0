#pragma once

#include <atomic>
#include <filesystem>
#include <set>
#include <string>
#include <thread>
#include <vector>

#include "base/time.h"

namespace tenure {

struct ServerMounts;

// How many requests this host's connections to shared storage take at once, as of one moment.
//
// Nothing says which connections the images on an array use. So each counts for every array, unless
// its portal is known to be another's.
class HostQueues {
 public:
  struct LockDisk {
    std::string address;
    std::filesystem::path device;  // Its folder in sysfs, if it has one.
  };

  // `root` is where /sys and /proc are. It never waits for an array.
  HostQueues(const std::filesystem::path& root, const std::vector<LockDisk>& disks);

  // To the array of that lock disk.
  size_t depth(size_t disk) const;

 private:
  using Portals = std::set<std::string>;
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
};

// Keeps the most that they have ever taken for one array.
class QueueWatch {
 public:
  explicit QueueWatch(std::vector<std::string> addresses, std::filesystem::path root = "/",
                      Duration period = 500ms);

  size_t depth() const { return depth_; }

 private:
  void look();

  const std::vector<std::string> addresses_;
  const std::filesystem::path root_;
  std::atomic<size_t> depth_ = 0;
  std::jthread looker_;
};

}  // namespace tenure
