#include "protect/family.h"

#include <fmt/format.h>
#include <sys/sysmacros.h>

#include <regex>

#include "images/read_only.h"
#include "images/storage.h"
#include "platform/disks/mounted_devices.h"
#include "platform/small_files.h"

namespace tenure::protect {
namespace {

namespace fs = std::filesystem;

dev_t number_of(const fs::path& folder) {
  return device_number_in(first_line(folder / "dev")).value_or(0);
}

fs::path folder_of(dev_t device) {
  std::error_code gone;
  return canonical(folder_of_number(device, "/"), gone);
}

bool is_map(const fs::path& folder, std::string_view kind) {
  return first_line(folder / "dm/uuid").starts_with(kind);
}

bool is_partition(const fs::path& folder) { return !first_line(folder / "partition").empty(); }

// One step towards the first of its family. 0 if it is that.
dev_t leader_of(const fs::path& folder) {
  if (is_partition(folder)) return number_of(folder.parent_path());
  if (const auto below = entries_of(folder / "slaves"); is_map(folder, "part") && !below.empty())
    return number_of(below.front());
  for (const fs::path& holder : entries_of(folder / "holders")) {
    if (is_map(holder, "mpath-")) return number_of(holder);
  }
  return 0;
}

dev_t first_of_family(dev_t device) {
  while (const dev_t leader = leader_of(folder_of(device))) device = leader;
  return device;
}

// The map of /dev/my-group/vm is called "my--group-vm". That link may not have been made yet.
std::string link_of_volume(const std::string& map) {
  static const std::regex kParts("((?:[^-]|--)+)-((?:[^-]|--)+)");
  std::smatch parts;
  if (!std::regex_match(map, parts, kParts)) return "";
  return std::regex_replace("/dev/" + parts.str(1) + "/" + parts.str(2), std::regex("--"), "-");
}

Member member_for(dev_t device, bool is_part) {
  Member member{
      BlockDevice::with_number(device), folder_of(device), is_part, {device_path_of(device)}};
  const std::string map = first_line(member.folder / "dm/name");
  if (!map.empty()) member.names.push_back("/dev/mapper/" + map);
  if (is_map(member.folder, "LVM-")) member.names.push_back(link_of_volume(map));
  std::erase(member.names, "");
  std::ifstream database(fmt::format("/run/udev/data/b{}:{}", major(device), minor(device)));
  for (std::string line; std::getline(database, line);) {
    if (line.starts_with("S:")) member.names.push_back("/dev/" + line.substr(2));
    member.is_being_made |= line == "E:TENURE_LEFT_TO_LVM=1";
  }
  member.is_being_made |= !database.is_open() && is_map(member.folder, "LVM-") &&
                          access("/run/udev/control", F_OK) == 0;
  return member;
}

}  // namespace

Family family_of(dev_t device) {
  if (folder_of(device).empty()) return {};
  Family family{member_for(first_of_family(device), false)};
  if (is_map(family[0].folder, "mpath-")) {
    for (const fs::path& path : entries_of(family[0].folder / "slaves"))
      family.push_back(member_for(number_of(path), false));
  }
  for (size_t whole = 0, wholes = family.size(); whole < wholes; ++whole) {
    for (const fs::path& entry : entries_of(family[whole].folder)) {
      if (is_partition(entry)) family.push_back(member_for(number_of(entry), true));
    }
    for (const BlockDevice& map : with_partition_maps(family[whole].device)) {
      if (map != family[whole].device) family.push_back(member_for(map.number, true));
    }
  }
  return family;
}

std::string identity_of(const BlockDevice& device) {
  const fs::path folder = folder_of(device.number);
  if (folder.empty()) return "";
  const dev_t first = first_of_family(device.number);
  const NamedDrives stand_in{
      {folder_of(first), std::to_string(BlockDevice::with_number(first).serial)}};
  const std::string identity = storage_of_device(folder, stand_in).identity;
  return device.is_still_there() ? identity : "";
}

std::vector<dev_t> all_families() {
  std::vector<dev_t> firsts;
  for (const fs::path& folder : entries_of("/sys/block")) {
    if (const dev_t device = number_of(folder); device != 0 && leader_of(folder) == 0)
      firsts.push_back(device);
  }
  return firsts;
}

}  // namespace tenure::protect
