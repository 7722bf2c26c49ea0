#pragma once

// A client's Location is only a claim, and may be partial: it comes from a container with other
// paths, or a chroot with no /proc or /sys. So the daemon finds the image again in its own view.

#include <sys/types.h>

#include "base/result.h"
#include "images/storage.h"

namespace tenure {

// A device gets the serial that it has now. A file gets its mount, and its path in a folder of
// `names` if it lies in one, whichever path the client has for it.
//
// It reads only sysfs and tables of mounts, so no storage can hold it up.
Result<Location> in_own_view(Location claimed, pid_t client, const ImageNames& names,
                             const std::filesystem::path& root);

// Whether that file of the client's is on a file system that has a folder which other hosts reach.
bool is_beside_a_named_folder(const Location& file, pid_t client, const ImageNames& names,
                              const std::filesystem::path& root);

}  // namespace tenure
