#pragma once

// The images that a QEMU has open, as /proc shows them.
//
// QEMU locks byte 101 of an image for as long as it may write there. At the end of a migration it
// lets go: it waits for its writes, flushes, and drops that lock.

#include <sys/types.h>

#include <vector>

#include "images/open_files.h"

namespace tenure {

// It asks nothing of a file server, and throws as procfs::text_of does.
std::vector<OpenImage> images_open_in(pid_t pid);

}  // namespace tenure
