#pragma once

// A list of the block devices that a cgroup's processes have opened for writing, through any node
// or to mount them. The kernel keeps it, by way of a program for the cgroup's device controller
// that refuses nothing. It lasts for as long as one of its cgroups does, whatever the daemon does.
//
// It can only add to what a holder may have written: a process can leave, or be handed a device.

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <set>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace tenure::ledger {

using Id = uint32_t;  // 0 is none, and is empty.

// Times are by CLOCK_MONOTONIC.
struct Entries {
  std::map<dev_t, Duration> opened;  // When each last was.

  Duration looked{};  // At the host's mounts, last. The rest is about those that it had then.
  std::map<dev_t, Duration> unmounted;      // When each was last seen to be, or 0 if it never was.
  std::map<dev_t, Duration> opened_before;  // The look that first saw it mounted.
};

// These two can block for as long as a move between cgroups takes.
Result<Id> start(const std::vector<std::filesystem::path>& cgroups, const std::set<dev_t>& mounted);
Id find(const std::filesystem::path& cgroup);

// It is empty once it has gone. This throws std::system_error if it cannot be read.
Entries read(Id ledger);

// Records that only those were mounted, at `when` or just after. It throws as `read` does.
void note_mounts(Id ledger, const std::set<dev_t>& mounted, Duration when);

}  // namespace tenure::ledger
