#pragma once

#include <filesystem>

#include "platform/disks/host_queues.h"
#include "platform/disks/write_token.h"
#include "protocol/disk.h"

namespace tenure {

struct DiskOptions {
  // Refuse a block device that is mounted or otherwise claimed, and claim it while it is open. That
  // guards data in use; no gain was measured. Off, because a claim keeps out every other claimant.
  // Turn it on before overwriting a whole disk. See journal/bugs/U1.md.
  bool claim = false;
  // Lay out a blank disk as if its sectors were at least this large. Not for NBD.
  size_t least_sector_bytes = kSectorBytes;
  // Ask only for the right to read. Every write then fails.
  bool read_only = false;
  // With `read_only`, still refuse a disk that a daemon could not write to. Off, since status and
  // dumps work on such a disk: turn it on to judge a host's set-up. See journal/bugs/T21.md.
  bool check_writable = false;
  // Bring a block device's paths back soon after a cut, and see that they lead to its LUN. With it,
  // hosts renewed 0.5 to 7.7 s after a cut; with no Tenure, a first write took 6.8 to 15.5 s. Off,
  // because it changes the host's paths: turn it on only in the daemon. See journal/multipath.md.
  // It also turns on the watch for breaks, which only a daemon asks about.
  bool tend_paths = false;
  // For a daemon, which must be able to die or exec at any time. A file's or a device's requests
  // are then made by a deputy, and each write carries this.
  std::shared_ptr<const WriteToken> token;
  // Counts this host's connections, for Disk::queue_depth. Without it, that is 0.
  std::shared_ptr<const QueueWatch> queues;
  std::filesystem::path sysfs = "/sys";
};

}  // namespace tenure
