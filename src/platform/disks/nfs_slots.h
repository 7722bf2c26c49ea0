#pragma once

#include <filesystem>

#include "base/result.h"
#include "platform/disks/nfs_watch.h"

namespace tenure {

// Then its server says how many requests it may have, and its transports have no limit, whatever
// this host's settings are.
inline bool has_a_session(const NfsMount& mount) { return mount.version >= "4.1"; }

// How many requests the transport takes at once. `root` is where /sys and /proc are.
size_t slots_of(const NfsMount::Transport& transport, const std::filesystem::path& root);

// Fails if a writable mount with no session has Linux's default number, which every host's drain
// checks would have to outlast.
Result<> check_nfs_slots(const std::filesystem::path& root);
inline constexpr const char* kNfsSlotsRemedy =
    "Run sysctl sunrpc.tcp_max_slot_table_entries=128, unmount all of that server's mounts, and "
    "mount them again";

}  // namespace tenure
