#pragma once

// Which file systems can have a holder's writes in their cache, for another host to miss.
//
// One on a block device that was mounted before the holder began is this host's alone. FUSE writes
// a file back when it is closed, which an exit does. All others count, in every mount namespace.

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "wire/messages.h"

namespace tenure {

class Mounts {
 public:
  struct Survey {
    bool may_have_cached = false;   // Only a sync of the whole host would reach those writes.
    bool has_servers = false;       // Some file system is not on a block device.
    std::set<dev_t> full_of_nodes;  // The file systems that have a node for every device.
    std::set<dev_t> local;          // The block devices of those that are this host's alone.
  };

  // /proc and /sys are looked for under `root`.
  explicit Mounts(std::filesystem::path root = "/");

  // Any thread may call it. It throws as procfs::text_of does.
  Survey survey(const wire::Written& written);

  struct Mount {
    std::string type;
    bool on_device = false;
    uint64_t first_seen_us = 0;
  };
  using Table = std::map<dev_t, Mount>;
  // Dates those that are new. It throws likewise.
  Table read_table();

 private:
  bool may_have_cached(const std::string& backing, const Table& table,
                       const wire::Written& written) const;

  std::filesystem::path root_;
  std::mutex mutex_;
  Table last_;
};

}  // namespace tenure
