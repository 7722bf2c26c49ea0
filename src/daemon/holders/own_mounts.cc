#include "daemon/holders/own_mounts.h"

#include <algorithm>

#include "daemon/holders/block_devices.h"
#include "daemon/holders/cgroupfs.h"
#include "daemon/holders/image_devices.h"
#include "daemon/holders/mount_ids.h"
#include "platform/clock.h"
#include "platform/procfs.h"

namespace tenure::own_mounts {
namespace {

Duration time_in(const std::map<dev_t, Duration>& times, dev_t device) {
  return times.contains(device) ? times.at(device) : Duration();
}

bool names(const Claim& claim, dev_t device) {
  return block_devices::number_within_dev(claim.device) == device;
}

bool covers(const Claim& claim, dev_t device) {
  const auto is_under_it = [device](dev_t base) {
    return is_built_on(device, base, block_devices::number_within_dev);
  };
  const std::optional<dev_t> base = block_devices::number_within_dev(claim.device);
  return (base && is_under_it(*base)) ||
         (claim.image.serial != 0 && is_under_it(claim.image.number)) ||
         std::ranges::any_of(claim.of_command, is_under_it);
}

bool is_within(const Claim& inner, const Claim& outer) {
  if (inner.ledger == outer.ledger) return true;
  return !outer.cgroup.empty() &&
         std::ranges::mismatch(outer.cgroup, inner.cgroup).in1 == outer.cgroup.end();
}

// A read-only mount opens its device only for reading, and is made writable with no other open.
bool has_used(const ledger::Entries& own, const Claim& claim, dev_t device) {
  return time_in(own.opened, device) >= claim.since || time_in(own.read, device) >= claim.since;
}

// One with no serial number may have been mounted afresh while the daemon was not looking.
bool may_be_newer(const ledger::Entries& own, const Claim& claim, dev_t device,
                  const FileSystem& file_system) {
  if (own.last_without(device, file_system) >= claim.since) return true;
  if (file_system.serial != 0) return false;
  return time_in(own.opened, device) >= claim.since || covers(claim, device) ||
         (!file_system.writable && has_used(own, claim, device) &&
          !block_devices::is_package(device));
}

FileSystems listed_now() { return file_systems_in(procfs::text_of("/proc/self/mountinfo")); }

FileSystems with_those_on(std::vector<block_devices::Node> nodes, FileSystems listed) {
  std::erase_if(nodes, [&](const auto& node) { return listed.contains(node.number); });
  block_devices::ask_about_unseen(listed);
  for (const dev_t device : block_devices::with_file_systems(nodes)) {
    // Nothing dates it either, so even one on a read-only device may be new.
    const bool may_change = !block_devices::is_package(device);
    listed[device] = {.writable = may_change, .unseen = may_change};
  }
  add_mount_ids(listed);
  return listed;
}

}  // namespace

FileSystems with_unlisted(const FileSystems& listed) {
  return with_those_on(block_devices::nodes_with_a_medium(listed), listed);
}

FileSystems of_host() { return with_unlisted(listed_now()); }

bool may_be_needed(ledger::Id ledger) {
  if (ledger == 0) return false;
  const ledger::Entries own = ledger::read(ledger);
  // Linux may still have writes for a device that it opened, and only the ledger names that.
  if (!own.opened.empty()) return true;
  const Claim ever{.since = Duration(1)};  // A time of 0 means never.
  return std::ranges::any_of(of_host(), [&](const auto& entry) {
    const auto& [device, file_system] = entry;
    return may_be_newer(own, ever, device, file_system) &&
           (has_used(own, ever, device) || !block_devices::is_package(device));
  });
}

std::vector<block_devices::Node> take_stock(const std::set<ledger::Id>& ledgers) {
  const Duration now = read_clock(CLOCK_MONOTONIC);
  const std::string table = procfs::text_of("/proc/self/mountinfo");
  FileSystems in_table;
  for (const MountLine& mount : parse_mounts(table)) in_table[mount.number];
  std::vector<block_devices::Node> others = block_devices::nodes_with_a_medium(in_table);
  const FileSystems mounted = with_those_on(others, file_systems_in(table));
  for (const ledger::Id ledger : ledgers) ledger::note_mounts(ledger, mounted, now);
  return others;
}

FileSystems History::look() {
  const std::scoped_lock lock(mutex_);
  FileSystems listed = listed_now();
  for (const auto& [device, file_system] : listed) {
    last_[device] = file_system;
    left_.erase(device);
  }
  for (const auto& [device, file_system] : last_) {
    if (listed.contains(device) || left_.contains(device)) continue;
    if (file_system.serial == 0) {
      for (const ledger::Id ledger : cgroupfs::all_ledgers()) ledger::note_unmount(ledger, device);
    }
    left_[device] = read_clock(CLOCK_MONOTONIC);
  }
  return listed;
}

FileSystems History::since(Duration time) {
  const std::scoped_lock lock(mutex_);
  FileSystems found = last_;
  for (const auto& [device, left] : left_) {
    if (left < time) found.erase(device);
  }
  return found;
}

FileSystems Judge::keepers(const Claim& claim, FileSystems mounted) {
  if (claim.image.serial != 0) {
    const ledger::Entries& own = entries_of(claim.ledger);
    if (const auto devices = ImageDevices::of({claim.image}, ImageDevices::opened_in(own))) {
      std::erase_if(mounted, [&](const auto& entry) {
        return !devices->all().contains(entry.first) ||
               (!claim.of_pool && !may_be_newer(own, claim, entry.first, entry.second));
      });
      return mounted;
    }
  }
  std::erase_if(mounted, [&](const auto& entry) {
    const auto& [device, file_system] = entry;
    if (!may_be_under(claim, device, file_system)) return true;
    return !covers(claim, device) && is_under_another(claim, device, file_system);
  });
  return mounted;
}

const ledger::Entries& Judge::entries_of(ledger::Id ledger) {
  if (!entries_.contains(ledger)) entries_[ledger] = ledger::read(ledger);
  return entries_.at(ledger);
}

bool Judge::may_be_under(const Claim& claim, dev_t device, const FileSystem& file_system) {
  if (claim.of_pool && covers(claim, device)) return true;
  const ledger::Entries& own = entries_of(claim.ledger);
  if (!may_be_newer(own, claim, device, file_system)) return false;
  if (has_used(own, claim, device) || covers(claim, device)) return true;
  const bool names_none =
      !block_devices::number_within_dev(claim.device) && claim.of_command.empty();
  return names_none && claim.image_disks.any() && !is_unrelated(claim.image_disks, device);
}

bool Judge::is_unrelated(DiskSet disks, dev_t device) {
  const auto [known, is_first] = unrelated_.try_emplace({disks.to_ulong(), device});
  if (is_first) known->second = block_devices::is_package(device) || is_elsewhere_(disks, device);
  return known->second;
}

// Only the holder, or one that it has started, can say which of their leases guards a device. A
// stranger's open may have been a mere look, while a service mounted the device for this holder.
bool Judge::is_under_another(const Claim& claim, dev_t device, const FileSystem& file_system) {
  const auto is_named_for_it = [&](const Claim& other) {
    if (!is_within(other, claim)) return false;
    const ledger::Entries& theirs = entries_of(other.ledger);
    const bool opened = file_system.writable
                            ? !other.shared && time_in(theirs.opened, device) >= other.since
                            : time_in(theirs.read, device) >= other.since;
    return opened && names(other, device) && may_be_under(other, device, file_system);
  };
  return std::ranges::any_of(claims_, is_named_for_it);
}

}  // namespace tenure::own_mounts
