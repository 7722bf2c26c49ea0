#include "libvirt/uses.h"

#include <sys/stat.h>

#include <algorithm>

#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/own_lease.h"
#include "libvirt/resource.h"
#include "platform/small_files.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> descriptors_of(const GuestStatus& guest) {
  return entries_of(fs::path("/proc") / std::to_string(guest.pid) / "fd");
}

// The status lacks an overlay that has just been made, and a descriptor lacks the links in a path.
Use use_by_descriptors(const GuestStatus& guest, const std::string& lease,
                       const std::string& image) {
  const auto descriptors = descriptors_of(guest);
  const bool unreadable = descriptors.empty();
  Use use = unreadable ? Use::kWrites : Use::kNone;
  for (const fs::path& descriptor : descriptors) {
    std::error_code closed;
    if (automatic_lease(fs::read_symlink(descriptor, closed).native()) != lease &&
        !same_image(image, descriptor))
      continue;
    // The link's own mode shows how the file was opened.
    const fs::perms mode = fs::symlink_status(descriptor, closed).permissions();
    use = std::max(use,
                   (mode & fs::perms::owner_write) != fs::perms::none ? Use::kWrites : Use::kReads);
  }
  return use;
}

}  // namespace

// QEMU has a /dev of its own, with other nodes for the same devices.
bool same_image(const fs::path& one, const fs::path& other) {
  struct stat first{};
  struct stat second{};
  if (stat(one.c_str(), &first) != 0 || stat(other.c_str(), &second) != 0) return false;
  if (S_ISBLK(first.st_mode)) return S_ISBLK(second.st_mode) && first.st_rdev == second.st_rdev;
  return first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

Use use_of(const GuestStatus& guest, const std::string& image) {
  return use_by_descriptors(guest, automatic_lease(image), image);
}

bool has_open(const GuestStatus& guest, dev_t device, ino_t inode) {
  const auto descriptors = descriptors_of(guest);
  return descriptors.empty() || std::ranges::any_of(descriptors, [&](const fs::path& descriptor) {
           struct stat file{};
           return stat(descriptor.c_str(), &file) == 0 && file.st_dev == device &&
                  file.st_ino == inode;
         });
}

std::vector<std::string> open_devices(const GuestStatus& guest) {
  std::vector<std::string> devices;
  for (const fs::path& descriptor : descriptors_of(guest)) {
    if (std::error_code closed; is_block_file(descriptor, closed)) devices.push_back(descriptor);
  }
  return devices;
}

bool knows_uses(const GuestStatus& guest, const std::string& lease) {
  return !is_automatic(lease) || count_unknown_volumes(guest) == 0;
}

bool is_still_used(const GuestStatus& guest, const std::string& lease) {
  const auto listed = std::ranges::count(guest.leases, lease, [](const GuestStatus::Lease& each) {
    return lease_name(each.lockspace, each.key);
  });
  if (lease == guest_lease(guest)) return true;
  return listed > 1 || (is_automatic(lease) &&
                        use_by_descriptors(guest, lease, image_of(guest, lease)) != Use::kNone);
}

}  // namespace tenure::libvirt
