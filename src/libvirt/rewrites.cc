#include "libvirt/rewrites.h"

#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/in_quotes.h"
#include "images/lvm_labels.h"
#include "images/storage.h"
#include "libvirt/devices.h"
#include "libvirt/gates.h"
#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/overlaps.h"
#include "libvirt/own_lease.h"
#include "libvirt/patience.h"
#include "protocol/api.h"
#include "tenure/client.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

bool writes(const GuestStatus& guest, const std::string& image) {
  return std::ranges::any_of(guest.disks, [&](const GuestStatus::Disk& disk) {
    std::error_code missing;
    return fs::weakly_canonical(disk.image(), missing) == fs::weakly_canonical(image, missing);
  });
}

// A tenant can write any label on its own disk.
Result<> check_label(const std::string& image, const Libvirtd& libvirtd) {
  const Result<> apart = check_in_no_shared_group(folder_of_device(image, "/"), call_directly);
  const auto is_its_guest = [&](const GuestStatus& guest) { return writes(guest, image); };
  return apart || std::ranges::any_of(libvirtd.known_guests(), is_its_guest) ? Result<>() : apart;
}

std::vector<GuestStatus::Lease> leases_of_writers(const std::string& image,
                                                  const std::vector<GuestStatus>& guests) {
  std::vector<GuestStatus::Lease> leases;
  for (const GuestStatus& guest : guests) {
    if (writes(guest, image)) std::ranges::copy(guest.leases, std::back_inserter(leases));
  }
  return leases;
}

// A guest with only those disks, and the <lease>s of their writers.
Result<GuestStatus> writer_of(const std::vector<std::string>& images, const Libvirtd& libvirtd,
                              const Settings& settings) {
  const std::vector<GuestStatus> guests = libvirtd.known_guests();
  GuestStatus writer;
  for (const std::string& image : images) {
    if (std::error_code missing; image.starts_with("/dev/") && !fs::exists(image, missing)) {
      return failure(
          "nothing shows whether a guest on another host uses {}, as this host has no such "
          "device. If it is a logical volume, activate it with lvchange",
          in_quotes(image));
    }
    // No definition vouches for it, since the volume may be another guest's by now.
    if (const Result<> known = check_has_identity(image, settings); !known)
      return failure("{}", known.error());
    writer.disks.push_back(is_address(image) ? GuestStatus::Disk{.address = image}
                                             : GuestStatus::Disk{.local = true, .path = image});
    const std::vector<GuestStatus::Lease> leases = leases_of_writers(image, guests);
    // Two guests may give one lease two paths.
    std::ranges::copy_if(leases, std::back_inserter(writer.leases), [&](const auto& lease) {
      return std::ranges::none_of(writer.leases, [&](const GuestStatus::Lease& listed) {
        return listed.lockspace == lease.lockspace && listed.key == lease.key;
      });
    });
  }
  return writer;
}

// It takes them for a moment. With image disks, they would wait for a drain.
Result<> check_unused(std::vector<LeaseRequest> leases) {
  std::vector<std::string> names;
  for (LeaseRequest& lease : leases) {
    lease.image_disks = ImageDisks::none();
    names.push_back(lease.name);
  }
  return hold_here(working_on(), leases).map([&] {
    if (!names.empty()) (void)Proxy(getpid()).release(names);
  });
}

// tenure-ha would start it from a definition that is older than the change.
Result<> check_not_lost(const GuestStatus& guest) {
  if (guest.uuid.empty()) return {};
  const Expected<LostList> lost = Client::connect().and_then([&](Client client) {
    return client.lost({.names = {guest_lease(guest)}, .only_defined = true});
  });
  if (!lost)
    return lost.error().message == kNoRoomForWills ? Result<>()
                                                   : failure("{}", lost.error().message);
  if (std::ranges::count(lost->leases, Defined::kReady, &LostLease::defined) == 0) return {};
  return failure(
      "the guest was lost with host {}, and would be restarted as it was then. Start it first, or "
      "run tenure lost --forget {}",
      lost->leases.front().host_name, guest_lease(guest));
}

// A rescue hides a guest from the list. None can be open while this shares the guest's lease.
Result<> check_not_lost_or_rescued(const GuestStatus& guest) {
  if (guest.uuid.empty()) return {};
  LeaseRequest share{.name = guest_lease(guest), .image_disks = ImageDisks::none()};
  share.shared = true;
  return hold_here(working_on(), {share}).and_then([&] {
    Result<> unlisted = check_not_lost(guest);
    (void)Proxy(getpid()).release({share.name});
    return unlisted;
  });
}

}  // namespace

Proxy working_on(const std::string& guest) {
  return Proxy(getpid()).for_guest(guest.empty() ? "no guest" : guest_lease({.uuid = guest}));
}

Result<> hold_here(const Proxy& self, const std::vector<LeaseRequest>& leases) {
  const auto take = [&] { return hold_through_gates(leases, self, kWaitForStart); };
  return leases.empty() ? Result<>() : patiently(take).map_error(sentence_for);
}

Result<> hold_for_rewrite(const Proxy& self, const std::vector<std::string>& images,
                          const std::function<void(std::vector<LeaseRequest>&)>& amend) {
  const Libvirtd libvirtd;
  const Settings settings = libvirtd.settings();
  if (!settings.locking) return {};
  return writer_of(images, libvirtd, settings)
      .and_then([&](const GuestStatus& writer) { return leases_of(writer, settings); })
      .and_then([&](std::vector<LeaseRequest> leases) {
        if (amend) amend(leases);
        return hold_here(self, leases);
      })
      .and_then([&] {
        Result<> unused;
        for (const std::string& image : images) {
          if (unused) unused = check_other_paths(image, libvirtd);
          if (unused) unused = check_label(image, libvirtd);
        }
        return unused;
      })
      .map([&] { std::ranges::for_each(images, drop_page_cache); });
}

// An image's other sharers have one of its marks.
Result<> check_unwritten(std::vector<LeaseRequest> leases) {
  std::vector<LeaseRequest> marks;
  for (LeaseRequest& lease : leases) {
    if (lease.image.empty() || std::exchange(lease.shared, true) || !is_identity(lease.name))
      continue;
    for (const auto mark_of : {mark_of_parts, mark_of_sharers})
      marks.push_back({.name = mark_of(lease.name), .image = lease.image});
  }
  Result<> unwritten = check_unused(leases);
  for (const LeaseRequest& mark : marks) {
    if (unwritten)
      unwritten = check_nobody_has(mark, Proxy(getpid()), kWaitForStart).map_error(sentence_for);
  }
  return unwritten;
}

Result<> check_has_identity(const std::string& image, const Settings& settings) {
  if (!settings.requires_leases || !lacks_identity(image, settings))
    return settings.check_name_of(image);
  return failure("{}: {}", in_quotes(image), kHasNoIdentity);
}

Result<> check_not_in_use(const std::vector<std::string>& paths) {
  const Settings settings = Libvirtd().settings();
  GuestStatus writer;
  for (const std::string& path : paths) {
    if (identity_lease(path, settings)) writer.disks.push_back({.local = true, .path = path});
  }
  return leases_of(writer, settings).and_then(check_unused);
}

Result<> check_runs_nowhere(const std::string& guest) {
  const Libvirtd libvirtd;
  const Settings settings = libvirtd.settings();
  if (!settings.locking || libvirtd.status(guest)) return {};
  GuestStatus defined = libvirtd.definition(guest);
  std::erase_if(defined.disks, [](const GuestStatus::Disk& disk) { return disk.shared; });
  if (settings.requires_leases && defined.leases.empty() && count_unknown_volumes(defined) != 0) {
    return failure(
        "nothing shows whether the guest runs on another host. Give it a <lease>, or make its "
        "volume a <disk type='block'>, with the path that virsh vol-path shows");
  }
  // The first look leaves a lost guest's leases to its rescuers.
  return check_not_lost(defined)
      .and_then([&] { return leases_of(defined, settings); })
      .and_then(check_unwritten)
      .and_then([&] { return check_not_lost_or_rescued(defined); });
}

Result<> hold_for_new_part(const std::vector<std::string>& devices) {
  return leases_of({.read_only = devices}, Libvirtd().settings()).and_then([](auto leases) {
    std::erase_if(leases, [](const LeaseRequest& lease) { return is_mark(lease.name); });
    for (LeaseRequest whole : std::vector(leases)) {
      whole.name = mark_of_parts(whole.name);
      if (is_mark(whole.name)) leases.push_back(std::move(whole));
    }
    return hold_here(working_on(), leases);
  });
}

}  // namespace tenure::libvirt
