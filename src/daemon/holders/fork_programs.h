#pragma once

// The kernel's side of the ForkRecord: its maps and its programs.

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <vector>

#include "base/result.h"
#include "platform/file_descriptor.h"

namespace tenure::fork_programs {

// Daemons of later releases read these two.
//
// Each thread has one, unless it is older than the record.
struct Entry {
  std::array<uint64_t, 15> tags{};  // 0 is a free place.
  uint64_t has_forked = 1;          // Or has started a thread.
};
struct Facts {
  uint64_t lost_at_ns = 0;  // When a fork last went unrecorded, by CLOCK_BOOTTIME.
  uint64_t task_iterator = 0;
};

// All the daemons on a kernel share it, and it lasts until the next boot.
struct Shared {
  FileDescriptor entries;  // By pidfd.
  FileDescriptor facts;
  std::vector<FileDescriptor> links;
};
Result<Shared> find_or_start();
Result<Facts> facts_of(const Shared& shared);

// Writes the words of an entry that are not 0 to that of every thread of a process. Before Linux
// 6.9, a pidfd reaches only the first.
class Spreader {
 public:
  Result<> spread(const Shared& shared, pid_t pid, const Entry& entry);

 private:
  FileDescriptor input_;
  FileDescriptor program_;
};

}  // namespace tenure::fork_programs
