#include "daemon/holders/own_mounts.h"

#include "daemon/holders/cgroupfs.h"
#include "daemon/holders/procfs.h"
#include "platform/clock.h"
#include "platform/disks/mounted_devices.h"

namespace tenure::own_mounts {
namespace {

std::string mountinfo() { return procfs::text_of("/proc/self/mountinfo"); }

Duration seen_unmounted(const ledger::Entries& entries, dev_t device) {
  return entries.unmounted.contains(device) ? entries.unmounted.at(device) : entries.looked;
}

// That it was unmounted proves too little, since a mount shows only a while after its open.
bool took_over(const ledger::Entries& later, const ledger::Entries& earlier, dev_t device) {
  const Duration unmounted = seen_unmounted(later, device);
  return earlier.opened.contains(device) && earlier.opened.at(device) < unmounted &&
         later.opened.contains(device) && later.opened.at(device) > unmounted;
}

}  // namespace

std::set<dev_t> of_host() { return mounted_for_writing(mountinfo()); }

void take_stock(const std::set<ledger::Id>& ledgers) {
  const Duration now = read_clock(CLOCK_MONOTONIC);
  const std::set<dev_t> mounted = of_host();
  for (const ledger::Id ledger : ledgers) ledger::note_mounts(ledger, mounted, now);
}

std::set<dev_t> suspects(const ledger::Entries& entries, Period period) {
  std::set<dev_t> devices;
  for (const auto* times : {&entries.opened, &entries.opened_before}) {
    for (const auto& [device, time] : *times) {
      if (period.contains(time) && seen_unmounted(entries, device) != Duration())
        devices.insert(device);
    }
  }
  return devices;
}

std::set<dev_t> of_holder(const ledger::Entries& entries, Period period) {
  std::set<dev_t> devices = suspects(entries, period);
  if (devices.empty()) return {};
  const std::set<dev_t> mounted = of_host();
  std::erase_if(devices, [&](dev_t device) { return !mounted.contains(device); });
  if (devices.empty()) return {};
  for (const ledger::Id ledger : cgroupfs::all_ledgers()) {
    const ledger::Entries other = ledger::read(ledger);
    std::erase_if(devices, [&](dev_t device) { return took_over(other, entries, device); });
  }
  return devices;
}

void await_ends(const std::set<dev_t>& devices, const Delay& delay) {
  for (const dev_t device : devices) {
    delay(device_path_of(device) + ", which its holder mounted, to be unmounted");
    await_unmount(device, mountinfo);
  }
}

}  // namespace tenure::own_mounts
