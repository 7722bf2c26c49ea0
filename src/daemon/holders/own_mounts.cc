#include "daemon/holders/own_mounts.h"

#include "daemon/holders/procfs.h"
#include "platform/disks/mounted_devices.h"

namespace tenure::own_mounts {
namespace {

std::string mountinfo() { return procfs::text_of("/proc/self/mountinfo"); }

}  // namespace

std::set<dev_t> of_host() { return mounted_for_writing(mountinfo()); }

std::set<dev_t> of_holder(const ledger::Entries& entries, Period period) {
  if (entries.opened.empty()) return {};
  std::set<dev_t> devices = of_host();
  std::erase_if(devices, [&](dev_t device) {
    const auto opened = entries.opened.find(device);
    return opened == entries.opened.end() || entries.mounted_before.contains(device) ||
           opened->second < period.from || opened->second >= period.until;
  });
  return devices;
}

void await_ends(const std::set<dev_t>& devices, const Delay& delay) {
  for (const dev_t device : devices) {
    delay(device_path_of(device) + ", which its holder mounted, to be unmounted");
    await_unmount(device, mountinfo);
  }
}

}  // namespace tenure::own_mounts
