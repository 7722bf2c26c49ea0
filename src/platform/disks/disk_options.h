#pragma once

#include <filesystem>

#include "platform/disks/write_token.h"
#include "protocol/disk.h"

namespace tenure {

struct DiskOptions {
  // Refuse a block device that is mounted or otherwise claimed, and claim it while it is open.
  bool claim = false;
  // Lay out a blank disk as if its sectors were at least this large. Not for NBD.
  size_t least_sector_bytes = kSectorBytes;
  // Ask only for the right to read. Every write then fails.
  bool read_only = false;
  // Bring a block device's paths back soon after a cut, and see that they lead to its LUN. Only the
  // daemon does.
  bool tend_paths = false;
  // For a daemon, which must be able to die or exec at any time. A file's or a device's requests
  // are then made by a deputy, and each write carries this.
  std::shared_ptr<const WriteToken> token;
  std::filesystem::path sysfs = "/sys";
};

}  // namespace tenure
