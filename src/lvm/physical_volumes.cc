#include "lvm/physical_volumes.h"

#include <iomanip>
#include <sstream>

#include "images/failure_counts.h"
#include "images/leases.h"
#include "images/lock_arrays.h"
#include "images/lvm_labels.h"
#include "libvirt/libvirtd.h"
#include "lvm/activity.h"
#include "platform/small_files.h"

namespace tenure::lvm {
namespace {

namespace fs = std::filesystem;

constexpr size_t kUuid = LvmLabel::kUuidBytes;
constexpr size_t kUsualTextBytes = 64 << 10;  // Enough for 250 physical volumes.
constexpr size_t kMostTextBytes = 4 << 20;

struct Listed {
  std::string uuid;
  std::string hint;  // Its path on the host that last wrote the metadata.
};

std::vector<Listed> listed_in(std::string_view metadata) {
  const size_t start = metadata.find("\nphysical_volumes {");
  const size_t end = metadata.find("\nlogical_volumes {", start);
  if (end == metadata.npos) return {};
  std::vector<Listed> listed;
  std::istringstream lines{std::string(metadata.substr(start, end - start))};
  for (std::string line; std::getline(lines, line);) {
    std::string key;
    std::string equals;
    std::string value;
    std::istringstream(line) >> key >> equals >> std::quoted(value);
    if (key == "id") listed.push_back({value});
    if (key == "device" && !listed.empty()) listed.back().hint = value;
  }
  return listed;
}

// Follows a path under /dev to the device's folder in sysfs. Empty if it leads nowhere.
fs::path folder_behind(const fs::path& link, const fs::path& root) {
  std::error_code missing;
  const fs::path node = canonical(link, missing);
  return missing ? "" : canonical(root / "sys/class/block" / node.filename(), missing);
}

// A search of these may wait for any array, so it is the last resort. A multipath device comes
// before its paths. Logical volumes hold guests' data, and are left out.
std::vector<fs::path> all_devices(const fs::path& root) {
  std::vector<fs::path> devices;
  for (const fs::path& folder : entries_of(root / "sys/class/block")) {
    const std::string uuid = first_line(folder / "dm/uuid");
    if (uuid.starts_with("LVM-")) continue;
    devices.insert(uuid.empty() ? devices.end() : devices.begin(),
                   root / "dev" / folder.filename());
  }
  return devices;
}

// From the newest metadata that is in use on those devices, and has that UUID for its group.
std::vector<Listed> listed_on(const std::vector<fs::path>& devices, std::string_view group) {
  constexpr std::string_view kVersion = "\nseqno = ";
  std::vector<Listed> newest;
  uint64_t highest = 0;
  for (const fs::path& device : devices) {
    LvmLabel label(device);
    const std::string text = label.metadata(kUsualTextBytes);
    std::string head = text.substr(0, text.find("\nphysical_volumes {"));
    std::erase(head, '-');
    uint64_t version = 0;
    if (const size_t at = head.find(kVersion); at != std::string::npos)
      std::istringstream(head.substr(at + kVersion.size())) >> version;
    if (text.empty() || head.find(group) == std::string::npos || version < highest) continue;
    std::vector<Listed> listed = listed_in(text);
    if (listed.empty()) listed = listed_in(label.metadata(kMostTextBytes));
    if (listed.empty()) continue;
    newest = std::move(listed);
    highest = version;
  }
  return newest;
}

using Devices = decltype(PhysicalVolumes::devices);

// An array's snapshot has its LUN's UUID, and takes over udev's link. So what shows which device
// LVM uses comes first.
Devices find_devices(const std::vector<Listed>& listed, const std::vector<fs::path>& below,
                     const Devices& last, const fs::path& root) {
  Devices found;
  std::map<std::string, std::string> unsure;  // By the UUID as a label has it.
  for (const Listed& volume : listed) {
    std::string plain = volume.uuid;
    std::erase(plain, '-');
    unsure[plain] = found.try_emplace(volume.uuid).first->first;
  }
  std::map<fs::path, std::string> uuids;  // By folder.
  const auto consider = [&](const fs::path& device) {
    const fs::path folder = folder_behind(device, root);
    if (folder.empty()) return;
    if (!uuids.contains(folder)) uuids[folder] = LvmLabel(device).uuid();
    if (const auto volume = unsure.find(uuids[folder]); volume != unsure.end())
      found[volume->second].insert(folder);
  };
  const auto are_all_found = [&] {
    std::erase_if(unsure, [&](const auto& volume) { return !found[volume.second].empty(); });
    return unsure.empty();
  };
  std::ranges::for_each(below, consider);
  if (are_all_found()) return found;

  const auto link_to = [&](const std::string& uuid) {
    return root / "dev/disk/by-id" / ("lvm-pv-uuid-" + uuid);
  };
  for (const auto& [plain, uuid] : unsure) uuids[folder_behind(link_to(uuid), root)] = plain;
  for (const fs::path& device : devices_of_commands()) consider(root / device.relative_path());
  if (are_all_found()) return found;
  for (const auto& [uuid, folders] : last) {
    for (const fs::path& folder : folders) consider(root / "dev" / folder.filename());
  }
  if (are_all_found()) return found;
  // udev has no link to one that another host has made since this one booted.
  for (const Listed& volume : listed) consider(root / fs::path(volume.hint).relative_path());
  for (const auto& [plain, uuid] : unsure) consider(link_to(uuid));
  if (are_all_found()) return found;
  for (const fs::path& device : all_devices(root)) {
    if (!are_all_found()) consider(device);
  }
  return found;
}

// The metadata says which LUNs are members, as `vgcfgrestore` changes it behind the list's back.
// But one that may be a snapshot's frees none. Returns whether some LUN is known only from the
// list.
bool add_unseen_and_departed(PhysicalVolumes& found, bool is_no_copy) {
  const LunList list = found.list.value_or(LunList());
  bool has_unseen = false;
  found.departed = list.departed;
  for (const auto& [uuid, leases] : list.members) {
    found.leases_by_uuid[uuid].insert(leases.begin(), leases.end());
    if (found.devices.contains(uuid) ? found.devices[uuid].empty() : found.are_unknown) {
      found.leases.insert(leases.begin(), leases.end());
      has_unseen = true;
    }
  }
  std::set<std::string> kept = found.leases;
  for (const auto& [uuid, leases] : found.leases_by_uuid) {
    if (found.devices.contains(uuid)) kept.insert(leases.begin(), leases.end());
    if (is_no_copy) found.departed.insert(leases.begin(), leases.end());
  }
  std::erase_if(found.departed, [&](const std::string& lease) { return kept.contains(lease); });
  return has_unseen;
}

std::vector<std::string> shares_for(Storage storage) {
  if (!storage.identity.empty()) storage.wholes.insert(storage.identity);
  return shares_beside(storage, ImageUse::kWritesAlone);
}

}  // namespace

std::set<std::string> leases_of_devices(const std::set<fs::path>& folders) {
  const Config config = libvirt::Libvirtd().tenure_settings().value_or(Config());
  const NamedDrives named = named_drives(config.image_disks.names, system_root());
  std::set<std::string> leases;
  for (const fs::path& device : folders) {
    for (const std::string& lease : shares_for(storage_of_device(device, named)))
      leases.insert(lease);
  }
  return leases;
}

// A volume's is "LVM-", its group's, and its own.
std::string uuid_of_group(const std::string& lock_volume) {
  const fs::path own = folder_behind(lock_volume, system_root());
  const std::string uuid = own.empty() ? "" : first_line(own / "dm/uuid");
  return uuid.size() > 4 + kUuid ? uuid.substr(4, kUuid) : "";
}

PhysicalVolumes PhysicalVolumes::of(const std::string& group, const std::string& lock_volume,
                                    const PhysicalVolumes& last, bool is_recent) {
  const fs::path root = system_root();
  const fs::path own = folder_behind(lock_volume, root);
  std::error_code missing;
  if (own.empty()) return {.are_unknown = fs::is_block_file(lock_volume, missing)};
  std::vector<fs::path> below = entries_of(own / "slaves");
  for (fs::path& device : below) device = root / "dev" / device.filename();
  const std::string group_uuid = uuid_of_group(lock_volume);
  const Outcome<LunList> list = LunList::read(lock_volume, group_uuid);
  std::vector<Listed> listed = listed_on(below, "");
  const bool is_no_copy = !listed.empty();
  if (!is_no_copy && !group_uuid.empty()) listed = listed_on(all_devices(root), group_uuid);
  PhysicalVolumes found{.devices = find_devices(listed, below, last.devices, root),
                        .leases_by_uuid = last.leases_by_uuid};
  if (list) found.list = *list;
  const auto is_missing = [](const auto& volume) { return volume.second.empty(); };
  found.are_unknown = std::ranges::all_of(found.devices, is_missing);
  if (is_recent && !found.are_unknown && last.devices == found.devices && last.list == found.list)
    return last;

  const Config config = libvirt::Libvirtd().tenure_settings().value_or(Config());
  const NamedDrives named = named_drives(config.image_disks.names, root);
  std::vector<Storage::Array> arrays;
  const auto is_known = [&](const auto& volume) {
    return !is_missing(volume) || (list && list->members.contains(volume.first));
  };
  bool shows_each_array = !found.are_unknown && std::ranges::all_of(found.devices, is_known);
  for (const auto& [uuid, folders] : found.devices) {
    for (const fs::path& device : folders) {
      Storage storage = storage_of_device(device, named);
      for (const std::string& lease : shares_for(storage))
        found.leases_by_uuid[uuid].insert(*found.leases.insert(lease).first);
      shows_each_array &= !storage.arrays.empty();
      std::ranges::move(storage.arrays, std::back_inserter(arrays));
    }
  }
  const bool has_unseen = add_unseen_and_departed(found, is_no_copy);
  const DiskSet unseen = has_unseen ? list->image_disks : DiskSet();
  if (!shows_each_array || (has_unseen && unseen.none())) return found;
  if (const auto seen = LockArrays(config.disks, root).disks_on_each(arrays)) {
    const auto mapped = config.image_disks.find("", "/dev/" + group + "/");
    found.image_disks = places_in(*seen | unseen | mapped.value_or(DiskSet()));
  }
  return found;
}

bool PhysicalVolumes::publish(const std::string& lock_volume) const {
  if (!list || are_unknown) return false;
  LunList next{.departed = list->departed};
  for (const uint32_t disk : image_disks.value_or(std::vector<uint32_t>()))
    next.image_disks.set(disk);
  for (const auto& [uuid, all] : leases_by_uuid) next.departed.insert(all.begin(), all.end());
  for (const auto& [uuid, all] : leases_by_uuid) {
    if (!devices.contains(uuid)) continue;
    for (const std::string& lease : all) {
      next.departed.erase(lease);
      if (leases.contains(lease)) next.members[uuid].insert(lease);
    }
  }
  return next != *list && next.write(lock_volume, uuid_of_group(lock_volume)).has_value();
}

std::optional<std::string> PhysicalVolumes::failures() const {
  std::string text;
  for (const auto& [uuid, folders] : devices) {
    if (folders.size() != 1) return std::nullopt;
    const Result<FailureCounts> counts = failures_of_device(*folders.begin());
    if (!counts || counts->needs_kernel_log) return std::nullopt;
    text += counts->text;
  }
  return text.empty() ? std::nullopt : std::optional(text);
}

}  // namespace tenure::lvm
