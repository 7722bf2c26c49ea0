#pragma once

// Keeps this release apart from hosts that are too old to run beside it. Only a cluster that such a
// release formatted can have them, as a newer header turns them away.

#include "protocol/roster/board.h"

namespace tenure {

// That of release 0.4.1. Older hosts write no receipt for a guest that migrates to them, for one.
inline constexpr uint8_t kOldestPeerLevel = 1;

// For a host that is about to join, or to reload into this release.
Task<Result<>> check_no_older_host_runs(Disks& disks);
// For a member. No older host joins once the marks have this.
void keep_older_hosts_out(const Disks& disks, Board& board);

}  // namespace tenure
