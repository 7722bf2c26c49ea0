#include "libvirt/devices.h"

#include <algorithm>
#include <array>

#include "base/in_quotes.h"
#include "images/storage.h"
#include "platform/small_files.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;

// The PCI classes of SCSI, RAID, SAS and Fibre Channel adapters.
constexpr std::array kAdapters{"0x0100", "0x0104", "0x0107", "0x0c04"};

bool is_adapter(const std::string& device, const Settings& settings) {
  const std::string kind = first_line(settings.root / "sys/bus/pci/devices" / device / "class");
  return std::ranges::any_of(kAdapters, [&](const char* start) { return kind.starts_with(start); });
}

}  // namespace

Result<> check_devices(const GuestStatus& guest, const Settings& settings) {
  if (!guest.fd_groups.empty()) {
    return failure(
        "nothing shows which image comes as fdgroup {}, so it would get no lease. Name it by its "
        "path alone",
        in_quotes(guest.fd_groups[0]));
  }
  for (const std::string& device : guest.scsi_devices) {
    // Tapes and the like have other types.
    const std::string type = first_line(settings.root / "sys/bus/scsi/devices" / device / "type");
    if (!type.empty() && type != "0") continue;
    return failure("LUN {} would get no lease as a <hostdev>. Make it a <disk device='lun'>",
                   in_quotes(device));
  }
  for (const std::string& device : guest.adapters) {
    if (!device.starts_with("naa.") && !is_adapter(device, settings)) continue;
    return failure("the LUNs behind adapter {} would get no lease. Make each a <disk device='lun'>",
                   in_quotes(device));
  }
  for (const std::string& path : guest.memories) {
    if (settings.storage_of(path).arrays.empty()) continue;
    return failure(
        "both ends of a migration would write persistent memory {}. Keep it on this host",
        in_quotes(path));
  }
  return {};
}

Result<> check_not_mounted(const GuestStatus& guest, const Settings& settings) {
  for (const std::string& image : guest.images) {
    if (is_address(image)) continue;
    const bool is_read = std::ranges::count(guest.read_only, image) != 0 &&
                         std::ranges::count(guest.disks, image, &GuestStatus::Disk::path) == 0;
    for (const Mount& mount : mounts_on(image, settings.root)) {
      if (is_read && !mount.writable) continue;
      return failure("disk {} is in use by this host, which has {} mounted on {}", in_quotes(image),
                     in_quotes(mount.source), in_quotes(mount.folder));
    }
    if (overlaps_a_second_device(image, settings.root)) {
      return failure("disk {} is in use by this host, for a file system that has several devices",
                     in_quotes(image));
    }
  }
  return {};
}

// One that is starting has yet to become QEMU.
Result<> check_not_used_here(const std::string& device, const Libvirtd& libvirtd) {
  const fs::path root = libvirtd.settings().root;
  std::error_code gone;
  const fs::path node = fs::canonical(device, gone);
  if (gone) return failure("cannot find {}: {}", in_quotes(device), gone.message());
  for (const Libvirtd::Qemu& qemu : libvirtd.pid_files()) {
    const GuestStatus guest = libvirtd.status(qemu.guest).value_or(GuestStatus());
    if (!qemu.runs() && !guest.is_starting()) continue;
    for (const std::string& image : guest.images) {
      if (fs::canonical(image, gone) == node || overlap(image, node, root))
        return failure("guest {} is using {}", in_quotes(qemu.guest), in_quotes(image));
    }
  }
  return {};
}

Result<> check_other_paths(const std::string& image, const Libvirtd& libvirtd) {
  const fs::path root = libvirtd.settings().root;
  if (folder_of_device(image, root).empty() || !storage_of(image, root).identity.empty()) return {};
  return check_not_used_here(image, libvirtd);
}

}  // namespace tenure::libvirt
