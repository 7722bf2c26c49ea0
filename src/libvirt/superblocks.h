#pragma once

// What a device's first blocks say of the file system in it. They are read afresh.

#include <string>

namespace tenure::libvirt {

// GFS2 or OCFS2.
bool has_cluster_superblock(const std::string& device);

// Whether a mount would write other devices too: the rest of a Btrfs or an F2FS, or the external
// journal of ext3 or ext4.
bool names_other_devices(const std::string& device);

}  // namespace tenure::libvirt
