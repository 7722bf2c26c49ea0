#pragma once

// Loop devices and rings show only the path of a file that they have open. That is not enough: the
// file may have another name by now, and another file may have that one. These find its inode.
//
// They may have to ask a file server, so a deputy makes the calls, and they wait only a few
// seconds. The calling thread must block all signals.

#include <sys/types.h>

#include <string>

#include "images/open_files.h"

namespace tenure::files_by_path {

// `device` is the loop device's path, and `file` the one that sysfs shows for it.
OpenImage behind_loop(const std::string& device, const std::string& file);

// What that process would find at the path.
OpenImage seen_by(pid_t pid, const std::string& path);

}  // namespace tenure::files_by_path
