#include "daemon/holders/mounts.h"

#include <sys/sysmacros.h>

#include <algorithm>
#include <optional>

#include "daemon/holders/file_servers.h"
#include "platform/clock.h"
#include "platform/disks/mounted_devices.h"
#include "platform/procfs.h"

namespace tenure {
namespace {

// Linux has a folder in /sys/class/bdi for everything that pages are written back to.
bool is_on_devices(const std::string& backing) {
  const std::optional<dev_t> number = device_number_in(backing);
  return number ? major(*number) != 0
                : backing.starts_with("btrfs-") || backing.starts_with("zfs-") ||
                      backing.starts_with("mtd-");
}

}  // namespace

Mounts::Mounts(std::filesystem::path root) : root_(std::move(root)) { read_table(); }

Mounts::Survey Mounts::survey(const wire::Written& written) {
  Survey survey{.may_have_cached = written.since_us == 0};
  const Table table = read_table();
  for (const auto& [number, mount] : table) {
    if (mount.type == "devtmpfs") survey.full_of_nodes.insert(number);
    if (!mount.on_device) continue;
    survey.local.insert(number);
    survey.may_have_cached |= !written.same_mounts && mount.first_seen_us > written.since_us;
  }
  const auto backings = procfs::listing_of(root_ / "sys/class/bdi");
  survey.may_have_cached |= backings.empty();
  for (const std::filesystem::path& backing : backings) {
    if (is_on_devices(backing.filename())) continue;
    survey.has_servers = true;
    survey.may_have_cached =
        survey.may_have_cached || may_have_cached(backing.filename(), table, written);
  }
  return survey;
}

bool Mounts::may_have_cached(const std::string& backing, const Table& table,
                             const wire::Written& written) const {
  const std::optional<dev_t> number = device_number_in(backing);
  if (!number || std::ranges::count(written.file_systems, *number) != 0) return true;
  const auto mount = table.find(*number);
  // It is in another namespace. Only NFS and FUSE go by a number.
  if (mount == table.end())
    return exists(root_ / "proc/fs/nfsfs") &&
           !exists(root_ / "sys/fs/fuse/connections" / std::to_string(minor(*number)));
  // Closing a file on NFS leaves the pages that were dirtied through a mapping.
  if (mount->second.type.starts_with("nfs")) return FileServers(root_).nfs_has_cached_writes();
  return !mount->second.type.starts_with("fuse");
}

Mounts::Table Mounts::read_table() {
  const std::scoped_lock lock(mutex_);
  const auto lines = parse_mounts(procfs::text_of(root_ / "proc/self/mountinfo"));
  const uint64_t now = read_clock(CLOCK_REALTIME).count();
  Table table;
  for (const auto& [number, type, source, writable, point] : lines) {
    Mount& mount = table[number];
    mount.type = type;
    mount.on_device = writable && (major(number) != 0 || type == "btrfs" || type == "zfs");
    const auto known = last_.find(number);
    const bool same = known != last_.end() && known->second.on_device == mount.on_device;
    mount.first_seen_us = same ? known->second.first_seen_us : now;
  }
  return last_ = table;
}

}  // namespace tenure
