#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "base/result.h"
#include "platform/disks/nfs_watch.h"

namespace tenure {

// Then its server says how many requests it may have, and its transports have no limit, whatever
// this host's settings are.
inline bool has_a_session(const NfsMount& mount) { return mount.version >= "4.1"; }

// How many requests the transport takes at once. `root` is where /sys and /proc are.
size_t slots_of(const NfsMount::Transport& transport, const std::filesystem::path& root);

// Sends a request to each of those folders' servers, and waits up to 2 s for the answers.
void wake_servers(const std::vector<std::filesystem::path>& folders);
using Wake = std::function<void(const std::vector<std::filesystem::path>&)>;

// Fails if a writable mount with no session has Linux's default number, which every host's drain
// checks would have to outlast. An idle mount has closed its connections, and shows its number only
// once it is woken.
Result<> check_nfs_slots(const std::filesystem::path& root, const Wake& wake = wake_servers);
inline constexpr const char* kNfsSlotsRemedy =
    "Run sysctl sunrpc.tcp_max_slot_table_entries=128, unmount all of that server's mounts, and "
    "mount them again";

}  // namespace tenure
