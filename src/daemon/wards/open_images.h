#pragma once

// The images that a QEMU has open, as /proc shows them.
//
// QEMU locks byte 101 of an image for as long as it may write there. At the end of a migration it
// lets go: it waits for its writes, flushes, and drops that lock.

#include <sys/types.h>

#include <string>
#include <vector>

#include "images/location.h"

namespace tenure {

// One descriptor of a file or a block device.
struct OpenImage {
  std::string path;
  dev_t device = 0;  // 0 for a file.
  uint64_t inode = 0;
  uint64_t mount = 0;        // Its ID.
  bool may_write = false;    // By QEMU's lock.
  bool is_writable = false;  // By how it was opened.
  uint64_t born = 0;         // As in Location.
  uint64_t file_system = 0;  // The same.

  bool is_at(const Location& image) const;
};

// It asks nothing of a file server, and throws as procfs::text_of does.
std::vector<OpenImage> images_open_in(pid_t pid);
// Only those that were opened for writing, and without `may_write`. A mapping outlasts its
// descriptor.
std::vector<OpenImage> images_writable_in(pid_t pid);

}  // namespace tenure
