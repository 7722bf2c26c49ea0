#include "libvirt/caches.h"

#include "base/in_quotes.h"
#include "images/storage.h"
#include "libvirt/images.h"

namespace tenure::libvirt {

Result<> check_cache_mode(const GuestStatus::Disk& disk, const Settings& settings) {
  // libvirt's default for a shareable disk is direct.
  const bool shares_cached = disk.local && disk.shared && !disk.cache.empty() && !disk.is_direct();
  if (disk.cache != "unsafe" && !shares_cached) return {};
  if (!disk.path.empty() && settings.storage_of(disk.path).local) return {};
  return failure("disk {} has cache='{}', so the guest and other hosts can see different data",
                 in_quotes(disk.target), disk.cache);
}

Result<> check_caches(const GuestStatus& guest, const Settings& settings) {
  for (const GuestStatus::Disk& disk : guest.disks) {
    Result<> sound = check_cache_mode(disk, settings);
    if (sound && !disk.is_direct() && !disk.shared && keeps_pages(disk.path)) {
      sound = failure("another program keeps pages of disk {} in this host's cache",
                      in_quotes(disk.target));
    }
    if (!sound) return failure("{}. Give its <driver> cache='none'", sound.error());
  }
  return {};
}

}  // namespace tenure::libvirt
