#include "libvirt/devices.h"

#include <algorithm>
#include <array>

#include "base/in_quotes.h"
#include "libvirt/storage.h"
#include "platform/small_files.h"

namespace tenure::libvirt {
namespace {

// The PCI classes of SCSI, RAID, SAS and Fibre Channel adapters.
constexpr std::array kAdapters{"0x0100", "0x0104", "0x0107", "0x0c04"};

bool is_adapter(const std::string& device, const Settings& settings) {
  const std::string kind = first_line(settings.root / "sys/bus/pci/devices" / device / "class");
  return std::ranges::any_of(kAdapters, [&](const char* start) { return kind.starts_with(start); });
}

}  // namespace

Result<> check_devices(const GuestStatus& guest, const Settings& settings) {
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
    if (storage_of(path, settings.root).arrays.empty()) continue;
    return failure(
        "both ends of a migration would write persistent memory {}. Keep it on this host",
        in_quotes(path));
  }
  return {};
}

}  // namespace tenure::libvirt
