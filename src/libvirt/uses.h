#pragma once

// libvirt's driver counts no uses. It releases a lease when it unplugs one of two copies of a disk,
// when it undoes the failed plug of a disk that the guest has anyway, and when a snapshot turns an
// image into a backing file. So a release is checked against what the guest still has.

#include <string>
#include <vector>

#include "libvirt/guest_xml.h"

namespace tenure::libvirt {

enum class Use { kNone, kReads, kWrites };

bool same_image(const std::filesystem::path& one, const std::filesystem::path& other);

// What QEMU has that image open for, by any path.
Use use_of(const GuestStatus& guest, const std::string& image);

// The same for a file that may have been deleted.
bool has_open(const GuestStatus& guest, dev_t device, ino_t inode);

// QEMU's descriptors of block devices, as paths in /proc.
std::vector<std::string> open_devices(const GuestStatus& guest);

// Whether is_still_used can tell for that lease.
bool knows_uses(const GuestStatus& guest, const std::string& lease);

// Ask it as libvirt releases the lease. By then QEMU has closed a disk that is being unplugged, and
// the status still lists the device.
bool is_still_used(const GuestStatus& guest, const std::string& lease);

}  // namespace tenure::libvirt
