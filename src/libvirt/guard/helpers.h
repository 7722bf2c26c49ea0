#pragma once

// libvirtd has other programs write to images, such as scrub, mkfs and its I/O helper. They are in
// its process group, as this process is, and they outlive a libvirtd that is killed.

#include <sys/types.h>

#include <set>
#include <string>

namespace tenure::libvirt {

// The processes of this one's group, but for guards.
std::set<pid_t> process_group();

// Returns once those that are in the group now, and were not `before`, have ended.
void outlast_helpers(const std::set<pid_t>& before);

// Whether libvirtd, or another process of the group, has one of those files open for writing. Their
// paths have no links. It asks nothing of a file server.
bool is_any_written(const std::set<std::string>& files, pid_t libvirtd);

}  // namespace tenure::libvirt
