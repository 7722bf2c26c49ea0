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

struct Entries {
  std::map<dev_t, Duration> opened;  // When each last was, by CLOCK_MONOTONIC.
  std::set<dev_t> mounted_before;
};

// These two can block for as long as a move between cgroups takes.
Result<Id> start(const std::vector<std::filesystem::path>& cgroups, const std::set<dev_t>& mounted);
Id find(const std::filesystem::path& cgroup);

// It is empty once it has gone. This throws std::system_error if it cannot be read.
Entries read(Id ledger);

}  // namespace tenure::ledger
