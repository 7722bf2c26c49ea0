#pragma once

// Linux's read-only flag of a block device, which `blockdev --setro` sets too.
//
// It refuses a new writer, and an older one's `write`, AIO, ring requests and zeroing. It does not
// stop a mapping, a dirty page, a mount, a SCSI command, or a device that is built on top.

#include <sys/types.h>

#include <string>
#include <vector>

#include "base/result.h"
#include "images/location.h"

namespace tenure {

// The image, and then the maps that kpartx has made of its partitions. Each has a flag of its own,
// whereas the kernel's partitions obey their disk's.
std::vector<BlockDevice> with_partition_maps(const BlockDevice& image);

// It is also true of a device that cannot be written at all. It opens nothing.
bool is_read_only(dev_t device);

// A change of one device's flag.
class FlagChange {
 public:
  FlagChange(const BlockDevice& device, bool read_only);

  const std::string& path() const { return path_; }
  // Returns 0 or an errno. A device that has been removed needs no change, and whichever has its
  // number now gets none. It makes only system calls, and may block on a stalled device.
  int make() const;

 private:
  BlockDevice device_;
  int read_only_;
  std::string path_;
  std::string folder_;  // In sysfs.
};

}  // namespace tenure
