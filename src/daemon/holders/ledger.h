#pragma once

// A list of the block devices that a cgroup's processes have opened, through any node or to mount
// them. The kernel keeps it, by way of a program for the cgroup's device controller that refuses
// nothing. It lasts for as long as one of its cgroups does, whatever the daemon does.
//
// It can only add to what a holder may have written: a process can leave, or be handed a device.

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/result.h"
#include "base/time.h"
#include "platform/disks/mounted_devices.h"

namespace tenure::ledger {

using Id = uint32_t;  // 0 is none, and is empty.

// Times are by CLOCK_MONOTONIC.
struct Entries {
  struct Seen {
    FileSystem file_system;
    Duration absent{};  // At the last look that did not find it, or 0 if all did.
  };

  std::map<dev_t, Duration> opened;  // When each last was, for writing.
  std::map<dev_t, Duration> read;    // The same, only for reading.

  std::vector<uint16_t> ports;  // Those that it has connected to.
  bool may_have_connected_anywhere = false;

  Duration looked{};           // At the host's mounts, last.
  std::map<dev_t, Seen> seen;  // Then.

  // A time at which it had yet to be mounted, or 0.
  Duration last_without(dev_t device, const FileSystem& file_system) const;
};

// `mounted` and `when` are as below. These two can block for as long as a move between cgroups
// takes.
Result<Id> start(const std::vector<std::filesystem::path>& cgroups, const FileSystems& mounted,
                 Duration when);
Id find(const std::filesystem::path& cgroup);

// It is empty once it has gone. This throws std::system_error if it cannot be read.
Entries read(Id ledger);

// Records that only those were mounted, at `when` or just after. It throws as `read` does.
void note_mounts(Id ledger, const FileSystems& mounted, Duration when);
// Records that the device has been unmounted since. It throws likewise.
void note_unmount(Id ledger, dev_t device);
// Records the ports of connections that are older than the ledger, which are unset if they are not
// known. It throws likewise.
void note_connections(Id ledger, const std::optional<std::set<uint16_t>>& ports);

}  // namespace tenure::ledger
