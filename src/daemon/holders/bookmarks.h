#pragma once

// Dates mounts that have no unique ID. A new mount comes last in the table, so one that comes
// before a bookmark has been there since that was made. A bookmark is an empty mount with a random
// name, and outlasts the daemon.

#include "platform/disks/mounted_devices.h"

namespace tenure {

// Fills in `oldest_mount` of those in the caller's table that have neither that nor a serial
// number. If it can make no bookmark, they pass for new at each look. It throws as procfs::text_of
// does.
void add_bookmarks(FileSystems& mounted);

}  // namespace tenure
