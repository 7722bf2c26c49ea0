#pragma once

// What libvirt's driver leaves undone for a guest's images. It asks for a lease only by the path of
// an image that the guest writes, and only with automatic leases on.

#include <optional>
#include <string>
#include <vector>

#include "images/leases.h"
#include "libvirt/libvirtd.h"

namespace tenure::libvirt {

// The leases that every path to this image leads to: its identity's, and then its aliases'. Empty
// if it is local, or has no identity.
std::vector<std::string> identity_leases(const std::string& path, const Settings& settings);
// The first of those. A block device has no other.
std::optional<std::string> identity_lease(const std::string& path, const Settings& settings);
// Whether other hosts may reach it, and it has no such lease.
bool lacks_identity(const std::string& path, const Settings& settings);
// The identity leases of what the image is a part of. Its user shares them, which keeps out a
// writer of the whole, and no user of another part.
std::vector<std::string> leases_of_wholes(const std::string& path, const Settings& settings);
// No file is such a whole.
bool can_have_parts(const std::string& image);
// Its identity leases, after its automatic one. A writer needs them all, so any one keeps it out.
std::vector<std::string> leases_of_image(const std::string& path, const Settings& settings);
// Those, the leases of its wholes, and the marks of overlaps.h.
std::vector<std::string> every_lease_of(const std::string& image, const Settings& settings);

// The path that an automatic lease stands for. Empty if the status lacks it, as during a hot-plug.
std::string image_of(const GuestStatus& guest, const std::string& lease);
// The same, but it also tries each name in /dev and beside the guest's images.
std::string search_for_image(const GuestStatus& guest, const std::string& lease);

std::vector<std::filesystem::path> names_in_dev();

// False for a file that is missing or empty.
bool has_data(const std::string& path);

// Forgets what this host has read of an image, which another host may since have written. Call it
// after the grant. QEMU does the same at the end of a migration, but not at a start.
void drop_page_cache(const std::string& path);
// Whether that leaves pages of a block device, as it does with those that a program has mapped.
bool keeps_pages(const std::string& path);

}  // namespace tenure::libvirt
