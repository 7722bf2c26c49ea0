#pragma once

// Linux counts how often each file is open for writing, wherever the descriptor is: in a socket's
// queue, in a ring, or in the kernel itself. It shows that count only by refusing a read lease
// (F_SETLEASE) while it is not 0. NFS, CephFS, SMB and GFS2 refuse those for other reasons too.

#include <cstdint>
#include <string>

#include "images/location.h"

namespace tenure {

struct CountedFile {
  enum class Writers : uint8_t { kUnknown, kNone, kSome };

  // Its handle is empty unless that kind of file system has the count.
  static CountedFile at(const Location& location);

  // It needs root. It waits for the file's server, through a deputy.
  Writers writers() const;
  // Otherwise a second mount may have a count of its own for the same file, as on FUSE.
  bool has_one_count() const;

  std::string handle;  // As Location::local_handle. It outlasts a rename, and is no user's path.
  uint64_t file_system = 0;
  uint64_t inode = 0;
};

}  // namespace tenure
