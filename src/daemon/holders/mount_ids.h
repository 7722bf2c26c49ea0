#pragma once

#include "platform/disks/mounted_devices.h"

namespace tenure {

// Fills in `oldest_mount` of those that have no serial number, and the states that are unseen. It
// finds those in the caller's mount namespace from Linux 6.8 on, and unseen ones in any other from
// 6.12 on. Bookmarks stand in for the IDs that it lacks. It throws std::system_error if it cannot
// list the mounts.
void add_mount_ids(FileSystems& mounted);

}  // namespace tenure
