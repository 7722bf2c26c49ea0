#include "libvirt/guard/gains.h"

#include <algorithm>
#include <functional>

#include "base/in_quotes.h"
#include "images/storage.h"
#include "libvirt/arrays.h"
#include "libvirt/caches.h"
#include "libvirt/devices.h"
#include "libvirt/gates.h"
#include "libvirt/guard/caller.h"
#include "libvirt/guest_leases.h"
#include "libvirt/images.h"
#include "libvirt/notes.h"
#include "libvirt/outputs.h"
#include "libvirt/own_lease.h"
#include "libvirt/patience.h"
#include "libvirt/qcow2.h"

namespace tenure::libvirt {
namespace {

bool lists(const std::vector<LeaseRequest>& leases, const std::string& name) {
  return std::ranges::count(leases, name, &LeaseRequest::name) != 0;
}

Result<GuestStatus> with_backing_files(Device device) {
  if (!device.overlay) return std::move(device.alone);
  return backing_files_of(*device.overlay).map([&](const std::vector<Overlay>& bases) {
    for (const auto& [image, format] : bases) {
      device.alone.read_only.push_back(image);
      device.alone.cached.push_back(image);
      if (format == "qcow2") device.alone.headed.push_back({.local = true, .path = image});
    }
    return std::move(device.alone);
  });
}

// Leaves out the images that the guest writes already, and those that libvirt has yet to make.
GuestStatus what_is_new(const GuestStatus& guest, GuestStatus device) {
  std::erase_if(device.disks, [&](const GuestStatus::Disk& disk) {
    std::error_code missing;
    return (!disk.path.empty() && !std::filesystem::exists(disk.path, missing)) ||
           std::ranges::count(guest.disks, disk.image(), &GuestStatus::Disk::image) != 0;
  });
  device.leases = guest.leases;
  return device;
}

// The driver asks for a writer's automatic lease, and the library adds the rest.
bool comes_with_the_driver(const GuestStatus& device, const Settings& settings,
                           const LeaseRequest& lease) {
  return lease.image.empty() ||
         (settings.automatic && !is_address(lease.image) && !only_reads(device, lease));
}

// What the call has not left in the status is given up: the leases of a plug that failed, and the
// shares of a medium that has gone.
void release_unplugged(const Libvirtd& libvirtd, const GuestStatus& guest,
                       std::vector<LeaseRequest> taken) {
  std::ranges::copy_if(leases_of(guest, libvirtd.settings()).value_or(std::vector<LeaseRequest>()),
                       std::back_inserter(taken), std::bind_front(only_reads, guest));
  const std::optional<GuestStatus> now = libvirtd.status_of(guest.pid);
  const auto needed = now ? leases_of(*now, libvirtd.settings()) : failure("it has gone");
  if (!needed) return;
  std::vector<std::string> names;
  for (const LeaseRequest& lease : taken) {
    if (!lists(*needed, lease.name) && std::ranges::count(now->images, lease.image) == 0)
      names.push_back(lease.name);
  }
  // The target of a copy or a backup is no disk, and may lie in the same whole.
  for (const std::string& image : now->images) {
    for (const std::string& name : every_lease_of(image, libvirtd.settings()))
      std::erase(names, name);
  }
  if (names.empty()) return;
  const Proxy proxy(guest.pid);
  await_daemon(proxy);
  (void)proxy.release(names);
}

// The target of a copy is <shareable/> if its disk is, and nothing here says which disk that is.
Result<> cover_shareable(const GuestStatus& guest, std::vector<GuestStatus::Disk> gained, Gain gain,
                         const Settings& settings) {
  if (gain == Gain::kDisk || std::ranges::none_of(guest.disks, &GuestStatus::Disk::shared))
    std::erase_if(gained, std::not_fn(&GuestStatus::Disk::shared));
  return widen_guest_lease(guest, gained, settings).map_error(sentence_for);
}

Result<std::vector<LeaseRequest>> take_for(const GuestStatus& guest, const GuestStatus& device,
                                           const Settings& settings) {
  if (device.images.empty()) return {};
  const Proxy proxy(guest.pid);
  await_daemon(guest);
  const auto holdings = proxy.list();
  if (!holdings) return failure("{}", sentence_for(holdings.error()));
  auto leases = lacking_leases(device, settings, *holdings);
  if (!leases) return failure("{}", sentence_for(leases.error()));
  std::erase_if(*leases, std::bind_front(comes_with_the_driver, device, settings));
  // A guest that has just arrived paused may still be taking its own.
  std::vector<LeaseRequest> own = leases_of(guest, settings).value_or(std::vector<LeaseRequest>());
  std::erase_if(own, std::mem_fn(&LeaseRequest::shared));
  std::erase_if(*leases,
                [&](const LeaseRequest& lease) { return lease.shared && lists(own, lease.name); });
  if (leases->empty()) return {};
  await_releases(*leases, proxy);  // An unplug's.
  return patiently([&] { return hold_through_gates(*leases, proxy, kWaitForStart); })
      .map([&] { return *leases; })
      .map_error(sentence_for);
}

}  // namespace

Result<> guard_gain(const std::string& name, const std::string& xml, Gain gain) {
  const Libvirtd libvirtd;
  const Settings settings = libvirtd.settings();
  const FileDescriptor turn = libvirtd.take_turn(name);
  const std::optional<GuestStatus> guest = libvirtd.status(name);
  if (!settings.locking || !guest) {
    let_it_run();
    return {};
  }
  const auto whole = read_device(xml, gain, libvirtd.pools()).and_then(with_backing_files);
  if (!whole) return failure("{}", whole.error());
  // QEMU's own locks would refuse a file.
  for (const GuestStatus::Disk& disk : whole->disks) {
    if (gain != Gain::kDisk && std::ranges::count(guest->images, disk.address) != 0)
      return failure("the guest is using {}", in_quotes(disk.address));
  }
  const GuestStatus device = what_is_new(*guest, *whole);
  note_coming(libvirtd, name, device.read_only);
  Result<> done =
      check_caches(device, settings)
          .and_then([&] { return check_volumes(device, settings); })
          .and_then([&] { return check_devices(device, settings); })
          .and_then([&] { return check_outputs(xml); })
          .and_then([&] { return check_drained(device, settings); })
          .and_then([&] { return cover_shareable(*guest, whole->disks, gain, settings); })
          .and_then([&] { return take_for(*guest, device, settings); })
          .and_then([&](const std::vector<LeaseRequest>& taken) {
            std::ranges::for_each(device.cached, drop_page_cache);
            Result<> sound = check_data_files(device, settings);
            if (sound) sound = check_not_mounted(device, settings);
            if (!sound || let_it_run()) release_unplugged(libvirtd, *guest, taken);
            return sound;
          });
  note_coming(libvirtd, name, {});
  return done;
}

// QEMU would reopen a read-only disk for writing, and libvirt tells the driver nothing.
Result<> check_may_pull(const std::string& name, const std::string& disk) {
  const Libvirtd libvirtd;
  const std::optional<GuestStatus> guest = libvirtd.status(name);
  const auto is_it = [&](const GuestStatus::Disk& own) {
    return !own.shared && (own.target == disk || own.path == disk);
  };
  if (!libvirtd.settings().locking || !guest || std::ranges::any_of(guest->disks, is_it)) return {};
  return failure(
      "a pull writes its disk, and {} is not the target or the path of one that only this guest "
      "writes. Flatten a read-only disk while no guest uses it",
      in_quotes(disk));
}

// Such a disk's other users could not be kept out while it is written, and libvirt copies one only
// if it is named.
Result<> check_copied(const std::string& targets, const std::string& definition) {
  const Libvirtd libvirtd;
  const Settings settings = libvirtd.settings();
  for (const GuestStatus::Disk& disk : read_definition(definition, libvirtd.pools()).disks) {
    const bool is_named = ("," + targets + ",").find("," + disk.target + ",") != std::string::npos;
    const bool is_local = !disk.path.empty() && settings.storage_of(disk.path).local;
    if (!settings.locking || !is_named || !disk.shared || is_local) continue;
    return failure(
        "other guests may share disk {}, so it is not overwritten. Leave it out of --migrate-disks",
        in_quotes(disk.target));
  }
  return {};
}

}  // namespace tenure::libvirt
