#include "lvm/physical_volumes.h"

#include <endian.h>

#include <cstring>
#include <iomanip>
#include <sstream>

#include "images/failure_counts.h"
#include "images/leases.h"
#include "images/lock_arrays.h"
#include "libvirt/libvirtd.h"
#include "lvm/sectors.h"
#include "platform/small_files.h"

namespace tenure::lvm {
namespace {

namespace fs = std::filesystem;

// LVM has no library that reads its metadata, and its commands would scan every array.
constexpr size_t kSector = 512;
constexpr size_t kUsualTextBytes = 64 << 10;  // Enough for 250 physical volumes.
constexpr size_t kMostTextBytes = 4 << 20;

// 0 beyond the end.
uint64_t number_at(std::string_view bytes, size_t at) {
  uint64_t number = 0;
  if (at + sizeof number <= bytes.size()) std::memcpy(&number, &bytes[at], sizeof number);
  return le64toh(number);
}

// It is in one of the first four sectors. Empty if there is none.
std::string label_of(const std::string& device) {
  const std::string start = read_uncached(device, 0, 4 * kSector).value_or("");
  return start.substr(std::min(start.find("LABELONE"), start.size()));
}

bool has_uuid(const std::string& device, std::string uuid) {
  std::erase(uuid, '-');
  return label_of(device).find(uuid) == 32;
}

// After 72 bytes, a label lists the offset and size of each data area, and then of each metadata
// area. Each list ends with zeros.
uint64_t first_metadata_area(const std::string& device) {
  const std::string label = label_of(device);
  size_t at = 72;
  while (number_at(label, at) != 0) at += 16;
  return number_at(label, at + 16);
}

// An area is a header and a ring of text.
std::string start_of_metadata(const std::string& device, size_t most) {
  const uint64_t area = first_metadata_area(device);
  const std::string header = area != 0 ? read_uncached(device, area, kSector).value_or("") : "";
  const uint64_t end = number_at(header, 32);
  const uint64_t text = number_at(header, 40);
  const uint64_t bytes = std::min(number_at(header, 48), most);
  const bool is_ignored = (number_at(header, 60) & 1) != 0;
  if (is_ignored || text == 0 || text >= end) return "";
  const uint64_t first = std::min(bytes, end - text);
  const auto start = read_uncached(device, area + text, first);
  if (!start || first == bytes) return start.value_or("");
  return *start + read_uncached(device, area + kSector, bytes - first).value_or("");
}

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

// udev has no link to one that another host has made since this one booted.
fs::path folder_of(const Listed& volume, std::vector<fs::path> guesses, const fs::path& root) {
  const auto among = [&](const std::vector<fs::path>& devices) {
    for (const fs::path& device : devices) {
      fs::path folder = folder_behind(device, root);
      if (!folder.empty() && has_uuid(device, volume.uuid)) return folder;
    }
    return fs::path();
  };
  guesses.push_back(root / fs::path(volume.hint).relative_path());
  fs::path folder = folder_behind(root / "dev/disk/by-id" / ("lvm-pv-uuid-" + volume.uuid), root);
  if (folder.empty()) folder = among(guesses);
  return folder.empty() ? among(all_devices(root)) : folder;
}

// From the first of those devices whose metadata is in use, and has that UUID for its group.
std::vector<Listed> listed_on(const std::vector<fs::path>& devices, std::string_view group) {
  for (const fs::path& device : devices) {
    const std::string text = start_of_metadata(device, kUsualTextBytes);
    std::string head = text.substr(0, text.find("\nphysical_volumes {"));
    std::erase(head, '-');
    if (text.empty() || head.find(group) == std::string::npos) continue;
    std::vector<Listed> listed = listed_in(text);
    if (listed.empty()) listed = listed_in(start_of_metadata(device, kMostTextBytes));
    if (!listed.empty()) return listed;
  }
  return {};
}

// One is empty if it is not found. There is only such a one if the metadata is not.
std::vector<fs::path> folders_of(const std::string& lock_volume, const fs::path& root) {
  constexpr size_t kUuid = 32;
  const fs::path own = folder_behind(lock_volume, root);
  std::error_code missing;
  if (own.empty()) return std::vector<fs::path>(fs::is_block_file(lock_volume, missing) ? 1 : 0);
  std::vector<fs::path> below = entries_of(own / "slaves");
  for (fs::path& device : below) device = root / "dev" / device.filename();
  std::vector<Listed> listed = listed_on(below, "");
  // It is "LVM-", the group's UUID, and the volume's.
  if (const std::string uuid = first_line(own / "dm/uuid");
      listed.empty() && uuid.size() > 4 + kUuid)
    listed = listed_on(all_devices(root), uuid.substr(4, kUuid));
  if (listed.empty()) return {fs::path()};
  std::vector<fs::path> folders;
  folders.reserve(listed.size());
  for (const Listed& volume : listed) folders.push_back(folder_of(volume, below, root));
  return folders;
}

}  // namespace

PhysicalVolumes PhysicalVolumes::of(const std::string& group, const std::string& lock_volume,
                                    const PhysicalVolumes* recent) {
  const fs::path root = system_root();
  PhysicalVolumes found{.devices = folders_of(lock_volume, root)};
  found.are_unknown =
      !found.devices.empty() && std::ranges::all_of(found.devices, &fs::path::empty);
  if (recent != nullptr && !recent->are_unknown && recent->devices == found.devices) return *recent;

  const Config config = libvirt::Libvirtd().tenure_settings().value_or(Config());
  const NamedDrives named = named_drives(config.image_disks.names, root);
  std::vector<Storage::Array> arrays;
  bool shows_each_array = true;
  for (const fs::path& device : found.devices) {
    if (device.empty()) continue;
    Storage storage = storage_of_device(device, named);
    if (!storage.identity.empty()) storage.wholes.insert(storage.identity);
    for (const std::string& whole : storage.wholes) found.leases.insert(lease_of_identity(whole));
    shows_each_array &= !storage.arrays.empty();
    std::ranges::move(storage.arrays, std::back_inserter(arrays));
  }
  if (std::ranges::any_of(found.devices, &fs::path::empty)) found.devices.clear();
  if (found.devices.empty() || !shows_each_array) return found;
  if (const auto seen = LockArrays(config.disks, root).disks_on_each(arrays)) {
    const auto mapped = config.image_disks.find("", "/dev/" + group + "/");
    found.image_disks = places_in(*seen | mapped.value_or(DiskSet()));
  }
  return found;
}

std::optional<std::string> PhysicalVolumes::failures() const {
  std::string text;
  for (const fs::path& device : devices) {
    const Result<FailureCounts> counts = failures_of_device(device);
    if (!counts || counts->needs_kernel_log) return std::nullopt;
    text += counts->text;
  }
  return text.empty() ? std::nullopt : std::optional(text);
}

}  // namespace tenure::lvm
