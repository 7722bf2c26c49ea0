#include "libvirt/rewrites.h"

#include <unistd.h>

#include <algorithm>

#include "libvirt/gates.h"
#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/patience.h"
#include "libvirt/storage.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// A guest with only that disk, and the <lease>s of every guest here that writes it.
GuestStatus writer_of(const std::string& image, const Libvirtd& libvirtd) {
  const auto is_it = [&](const GuestStatus::Disk& disk) {
    std::error_code missing;
    return fs::weakly_canonical(disk.image(), missing) == fs::weakly_canonical(image, missing);
  };
  GuestStatus writer{.disks = {is_address(image)
                                   ? GuestStatus::Disk{.address = image}
                                   : GuestStatus::Disk{.local = true, .path = image}}};
  for (const GuestStatus& guest : libvirtd.definitions()) {
    if (std::ranges::any_of(guest.disks, is_it))
      std::ranges::copy(guest.leases, std::back_inserter(writer.leases));
  }
  return writer;
}

}  // namespace

Result<> hold_for_rewrite(const std::string& image) {
  const Libvirtd libvirtd;
  const Settings settings = libvirtd.settings();
  if (!settings.locking) return {};
  const auto leases = leases_of(writer_of(image, libvirtd), settings);
  if (!leases) return failure("{}", leases.error());
  if (leases->empty()) return {};
  const auto hold = [&] { return hold_through_gates(*leases, Proxy(getpid()), kWaitForStart); };
  return patiently(hold).map_error(sentence_for).map([&] { drop_page_cache(image); });
}

}  // namespace tenure::libvirt
