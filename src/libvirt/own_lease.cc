#include "libvirt/own_lease.h"

#include <algorithm>
#include <functional>
#include <set>

#include "libvirt/arrays.h"
#include "libvirt/guest_leases.h"
#include "libvirt/patience.h"
#include "wire/guest_leases.h"

namespace tenure::libvirt {
namespace {

// Unset if the array of one is not known.
ImageDisks arrays_of_all(const GuestStatus& guest, const std::vector<GuestStatus::Disk>& images,
                         const Settings& settings) {
  std::set<uint32_t> all;
  for (const GuestStatus::Disk& image : images) {
    if (!image.path.empty() && settings.storage_of(image.path).local) continue;
    const ImageDisks disks = disks_to_write(guest, image, settings);
    if (!disks) return {};
    all.insert(disks->begin(), disks->end());
  }
  return std::vector(all.begin(), all.end());
}

}  // namespace

std::string guest_lease(const GuestStatus& guest) {
  return std::string(wire::kGuestLeasePrefix) + guest.uuid;
}

LeaseRequest guest_lease_request(const GuestStatus& guest, const Settings& settings) {
  std::vector<GuestStatus::Disk> shareable = guest.copies_of_shared;
  std::ranges::copy_if(guest.disks, std::back_inserter(shareable), &GuestStatus::Disk::shared);
  return {.name = guest_lease(guest), .image_disks = arrays_of_all(guest, shareable, settings)};
}

Expected<> widen_guest_lease(const GuestStatus& guest, const std::vector<GuestStatus::Disk>& images,
                             const Settings& settings) {
  const LeaseRequest wider{.name = guest_lease(guest),
                           .image_disks = arrays_of_all(guest, images, settings)};
  if (wider.image_disks == ImageDisks::none()) return {};
  // It would take back an offer that the other end is about to present.
  if (guest.is_leaving() || guest.is_being_saved())
    return tl::make_unexpected(as_refusal("the guest is migrating or being saved"));
  const Proxy proxy(guest.pid);
  await_daemon(guest);
  return proxy.list().and_then([&](const std::vector<Holding>& holdings) -> Expected<> {
    // Taken afresh, it would not show whether a paused guest has run elsewhere.
    if (std::ranges::count(holdings, wider.name, &Holding::name) == 0)
      return tl::make_unexpected(as_refusal("the guest lacks its own lease. See tenure doctor"));
    return proxy.hold({wider}, kWaitForResume);
  });
}

}  // namespace tenure::libvirt
