#include "images/storage.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <map>
#include <optional>
#include <regex>
#include <utility>

#include "config/image_map.h"
#include "images/network_disks.h"
#include "platform/disks/block_paths.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

fs::path resolved(const fs::path& path) {
  std::error_code unreadable;
  const fs::path target = canonical(path, unreadable);
  return unreadable ? path : target;
}

// Linux shows only the first block of an extended partition. To wipe or delete that loses the
// logical partitions, so it stands for its whole LUN.
bool is_extended(const fs::path& partition) {
  const std::set<std::string> sectors_of_a_block{"1", "2", "4", "8"};
  return sectors_of_a_block.contains(first_line(partition / "size"));
}

std::string identity_of_device(const fs::path& device, const NamedDrives& named);

// A multipath device is known by its paths' WWID, so that it and each of them are one image.
// NOLINTNEXTLINE(misc-no-recursion): only down the layers of one device.
std::string identity_shown_by(const fs::path& device, const NamedDrives& named) {
  const auto part_of = [&](const std::string& whole, const std::string& number) {
    return whole.empty() || is_extended(device) ? whole : whole + " part " + number;
  };
  if (const std::string number = first_line(device / "partition"); !number.empty())
    return part_of(identity_of_device(resolved(device).parent_path(), named), number);
  if (const std::string pool = first_line(device / "device/pool"); !pool.empty())
    return fmt::format("rbd://{}/{}", pool, first_line(device / "device/name"));
  if (const std::string raid = first_line(device / "md/uuid"); !raid.empty()) return "md " + raid;
  const std::string uuid = first_line(device / "dm/uuid");
  const bool is_part = uuid.starts_with("part");  // As kpartx makes them: "part2-mpath-...".
  if (!is_part && !is_multipath(device)) return uuid.empty() ? wwid_of_lun(device) : uuid;
  for (const fs::path& below : entries_of(device / "slaves")) {
    std::string identity = identity_of_device(below, named);
    if (identity.empty()) continue;
    return is_part ? part_of(identity, uuid.substr(4, uuid.find('-') - 4)) : identity;
  }
  return "";
}

std::string identity_by_name(const std::string& name) { return "named " + name; }

// A name replaces no identity, or a host whose map lacked it would take another lease.
// NOLINTNEXTLINE(misc-no-recursion): likewise.
std::string identity_of_device(const fs::path& device, const NamedDrives& named) {
  const std::string shown = identity_shown_by(device, named);
  const auto given = named.find(resolved(device));
  const bool has_name = given != named.end() && given->second != ImageMap::kLocal;
  return shown.empty() && has_name ? identity_by_name(given->second) : shown;
}

// NOLINTNEXTLINE(misc-no-recursion): likewise.
bool is_called_local(const fs::path& device, const NamedDrives& named) {
  const fs::path own = resolved(device);
  if (const auto given = named.find(own); given != named.end())
    return given->second == ImageMap::kLocal;
  if (!first_line(own / "partition").empty()) return is_called_local(own.parent_path(), named);
  const std::vector<fs::path> below = entries_of(own / "slaves");
  bool all = !below.empty();
  for (const fs::path& layer : below) all = all && is_called_local(layer, named);
  return all;
}

std::string iscsi_target_of(const fs::path& path) {
  const fs::path session = transport_of(path);
  return first_line(session / "iscsi_session" / session.filename() / "targetname");
}

// NOLINTNEXTLINE(misc-no-recursion): likewise.
void add_wholes(const fs::path& device, const NamedDrives& named, std::set<std::string>& wholes) {
  wholes.insert(identity_of_device(device, named));
  if (!first_line(device / "partition").empty())
    add_wholes(resolved(device).parent_path(), named, wholes);
  for (const fs::path& below : entries_of(device / "slaves")) add_wholes(below, named, wholes);
  // A SCSI device is named as in "3:0:0:1", and the last number is its LUN.
  if (const std::string target = iscsi_target_of(device); !target.empty()) {
    const std::string name = resolved(device / "device").filename();
    wholes.insert(fmt::format("iscsi://{}/{}", target, name.substr(name.rfind(':') + 1)));
  }
}

// Some arrays have a target for each LUN, and most have several addresses, so either may match.
Storage::Array array_at(const fs::path& path) {
  Storage::Array names;
  const fs::path transport = transport_of(path);
  const fs::path name = transport.filename();
  names.insert(iscsi_target_of(path));
  for (const fs::path& connection : entries_of(transport)) {
    names.insert(
        first_line(connection / "iscsi_connection" / connection.filename() / "persistent_address"));
  }
  names.insert(first_line(transport / "fc_remote_ports" / name / "node_name"));
  if (const std::string address = first_line(path / "device/address");
      address.starts_with("traddr=")) {
    names.insert(address.substr(0, address.find(',')).substr(address.find('=') + 1));
    names.insert(first_line(path / "device/subsysnqn"));
  }
  names.erase("");
  return names;
}

std::vector<Storage::Array> arrays_under(const fs::path& device) {
  std::map<std::string, Storage::Array> by_lun;
  for (const fs::path& path : paths_of(device)) {
    if (Storage::Array names = array_at(path); !names.empty())
      by_lun[wwid_of_lun(path)].merge(names);
  }
  for (const fs::path& layer : stack_of(device)) {
    const std::string name = layer.filename();
    if (name.starts_with("rbd") || name.starts_with("nbd") || name.starts_with("drbd"))
      by_lun[name] = {name};
  }
  std::vector<Storage::Array> arrays;
  arrays.reserve(by_lun.size());
  for (auto& [lun, array] : by_lun) arrays.push_back(std::move(array));
  return arrays;
}

// NOLINTNEXTLINE(misc-no-recursion): only down the layers of one device.
bool lies_in(const fs::path& device, const fs::path& whole) {
  const fs::path own = resolved(device);
  std::vector<fs::path> below = entries_of(own / "slaves");
  if (!first_line(own / "partition").empty()) below.push_back(own.parent_path());
  bool found = own == resolved(whole);
  for (const fs::path& layer : below) found = found || lies_in(layer, whole);
  return found;
}

// Their folders in sysfs, for each that is mounted and has several.
std::vector<std::vector<fs::path>> devices_of_each_btrfs(const fs::path& root) {
  std::vector<std::vector<fs::path>> found;
  for (const fs::path& file_system : entries_of(root / "sys/fs/btrfs")) {
    if (auto devices = entries_of(file_system / "devices"); devices.size() > 1)
      found.push_back(std::move(devices));
  }
  return found;
}

// Linux lists them nowhere. The superblock has the paths that the mount opened, its own first.
std::vector<std::string> rest_of_f2fs(const std::string& source) {
  constexpr int kList = 1024 + 2201;
  constexpr int kEntryBytes = 68;
  constexpr int kMostDevices = 8;
  std::vector<std::string> paths;
  std::ifstream device(source);
  for (int number = 1; number < kMostDevices; ++number) {
    std::array<char, 64 + 1> path{};
    device.seekg(kList + number * kEntryBytes).read(path.data(), path.size() - 1);
    if (std::string_view(path.data()).starts_with("/dev/")) paths.emplace_back(path.data());
  }
  return paths;
}

// The name of an internal journal ends with its inode, and so is no device's.
std::vector<fs::path> second_devices(const fs::path& root) {
  std::vector<fs::path> found;
  for (const auto& devices : devices_of_each_btrfs(root))
    std::ranges::copy(devices, std::back_inserter(found));
  for (const fs::path& journal : entries_of(root / "proc/fs/jbd2"))
    found.push_back(root / "sys/class/block" / journal.filename());
  const std::regex option(",(?:log|rt)dev=(/dev/[^,]+)");
  for (const Mount& mount : all_mounts(root)) {
    if (mount.kind == "f2fs" && mount.source.starts_with("/dev/")) {
      for (const std::string& path : rest_of_f2fs(mount.source))
        found.push_back(folder_of_device(path, root));
    }
    if (mount.kind != "xfs") continue;
    for (std::sregex_iterator next(mount.options.begin(), mount.options.end(), option), end;
         next != end; ++next)
      found.push_back(folder_of_device(next->str(1), root));
  }
  std::erase(found, "");
  return found;
}

// From "server:/path" or "//server/path". Both are empty for any other source.
std::pair<std::string, std::string> split_source(const std::string& source) {
  if (const size_t colon = source.find(":/"); colon != std::string::npos)
    return {source.substr(0, colon), source.substr(colon + 1)};
  const size_t slash = source.find('/', 2);
  if (!source.starts_with("//") || slash == std::string::npos) return {};
  return {source.substr(2, slash - 2), source.substr(slash)};
}

// It outlasts links and renames, which cannot leave a share. Empty if the client found no handle.
std::string identity_on_server(const Location& location, const fs::path& folder) {
  if (gives_handles(location.mount))
    return location.handle.empty() ? "" : "handle " + location.handle;
  const fs::path inside = folder.relative_path();
  return fmt::format("share {} inode {}", inside.empty() ? "" : inside.begin()->native(),
                     location.inode);
}

// A server can have many names and addresses, so the identity has none of them. It may give a file
// one handle for each version of NFS, so the file's path on the server counts too.
Storage storage_on_server(const Location& location) {
  const auto& [mount, file] = std::tie(location.mount, location.file);
  const auto [server, folder] = split_source(mount.source);
  Storage storage{.dated = mount.kind.starts_with("nfs"),
                  .arrays = {{server.empty() ? mount.folder : server, mount.address}}};
  storage.arrays.front().erase("");
  if (server.empty() || location.inode == 0 || !file.starts_with(mount.folder)) return storage;
  // The mount may be of the file itself.
  const fs::path on_server =
      file == mount.folder ? folder : folder + "/" + file.substr(mount.folder.size());
  const std::string by_path =
      fmt::format("{} inode {}", on_server.lexically_normal().native(), location.inode);
  storage.identity = identity_on_server(location, folder);
  if (storage.identity.empty()) storage.identity = by_path;
  storage.add_alias(by_path);
  return storage;
}

Storage as_a_file_in(Storage device, ino_t inode) {
  if (device.identity.empty()) return device;
  device.wholes.insert(device.identity);
  device.identity = inode != 0 ? fmt::format("{} inode {}", device.identity, inode) : "";
  return device;
}

// Each mount in a named folder numbers its own inodes.
std::string identity_by_inode(const Location& location, const ImageNames::value_type& named) {
  return fmt::format("inode {} of {}/{}", location.inode, identity_by_name(named.second),
                     path_within(location.mount.folder, named.first).value_or("."));
}

// Hosts may be shown different inode numbers, so the file's path in its named folder counts too. A
// file can move to any other named folder of its mount, so the first of all their names stands for
// them.
void apply_names(const Location& location, const ImageNames& names, const fs::path& root,
                 Storage& storage) {
  const auto own = line_for(location.file, names);
  if (!own) return;
  storage.local = own->second == ImageMap::kLocal;
  if (storage.local) return;
  storage.is_named = true;
  storage.identity = identity_by_name(own->second + "/" + *path_within(location.file, own->first));
  if (location.inode == 0 || location.file == location.mount.folder) return;

  const ImageNames::value_type* first = &*own;
  for (const auto& other : names) {
    if (other.second != ImageMap::kLocal && other.second < first->second &&
        mount_of(other.first, root).folder == location.mount.folder)
      first = &other;
  }
  storage.aliases = {std::exchange(storage.identity, identity_by_inode(location, *first))};
  storage.add_alias(identity_by_inode(location, *own));
}

bool is_from_server(const std::string& kind) {
  const std::set<std::string> kinds{"nfs",  "nfs4", "cifs",   "smb3",     "ceph",
                                    "gpfs", "9p",   "lustre", "virtiofs", "fuse"};
  return kinds.contains(kind.substr(0, kind.find('.')));
}

// Unset if the path has none.
std::optional<fs::path> follow_first_link(const fs::path& path) {
  fs::path start;
  for (const fs::path& part : path) {
    std::error_code no_link;
    const fs::path target = read_symlink(start /= part, no_link);
    if (no_link) continue;
    const fs::path followed = start.parent_path() / target;
    return (start == path ? followed : followed / path.lexically_relative(start))
        .lexically_normal();
  }
  return std::nullopt;
}

}  // namespace

std::optional<std::string> path_within(const fs::path& path, const std::string& folder) {
  const fs::path rest = path.lexically_relative(folder);
  return rest.empty() || *rest.begin() == ".." ? std::nullopt : std::optional(rest.native());
}

// The innermost folder comes last.
std::optional<ImageNames::value_type> line_for(const fs::path& path, const ImageNames& names) {
  const auto line = std::find_if(names.rbegin(), names.rend(), [&](const auto& named) {
    return path_within(path, named.first).has_value();
  });
  return line != names.rend() ? std::optional(*line) : std::nullopt;
}

fs::path folder_of_number(dev_t number, const fs::path& root) {
  return root / "sys/dev/block" / fmt::format("{}:{}", major(number), minor(number));
}

bool gives_handles(const Mount& mount) {
  return mount.kind.starts_with("nfs") || mount.kind == "ceph";
}

std::vector<Storage::Array> arrays_of(const std::string& path, const fs::path& root) {
  constexpr int kMostLinks = 40;
  std::optional<fs::path> next = fs::path(path).lexically_normal();
  for (int links = 0; next && links < kMostLinks; ++links, next = follow_first_link(*next)) {
    const Mount mount = mount_of(*next, root);
    if (is_from_server(mount.kind))
      return storage_on_server({.file = *next, .mount = mount}).arrays;
  }
  return storage_of(path, root, {}).arrays;
}

// Any other path could be on a file server, which may be down.
NamedDrives named_drives(const ImageNames& names, const fs::path& root) {
  NamedDrives drives;
  for (const auto& [path, name] : names) {
    const fs::path device = path.starts_with("/dev/") ? folder_of_device(path, root) : "";
    if (!device.empty()) drives[resolved(device)] = name;
  }
  return drives;
}

Storage storage_of_device(const fs::path& device, const NamedDrives& named) {
  Storage storage{.identity = identity_of_device(device, named), .arrays = arrays_under(device)};
  // It keeps the identity that it shows: a host that does reach it takes that lease.
  storage.local = storage.arrays.empty() && is_called_local(device, named);
  add_wholes(device, named, storage.wholes);
  storage.is_named = std::ranges::any_of(storage.wholes, [](const std::string& each) {
    return each.starts_with(identity_by_name(""));
  });
  storage.wholes.erase(storage.identity);
  storage.wholes.erase("");
  return storage;
}

fs::path folder_of_device(const std::string& path, const fs::path& root) {
  struct stat node{};
  return stat(path.c_str(), &node) == 0 && S_ISBLK(node.st_mode)
             ? folder_of_number(node.st_rdev, root)
             : "";
}

bool overlap(const std::string& one, const std::string& other, const fs::path& root) {
  const fs::path first = folder_of_device(one, root);
  const fs::path second = first.empty() ? "" : folder_of_device(other, root);
  return !second.empty() && (lies_in(first, second) || lies_in(second, first));
}

// Any other source could be on a file server, which may be down.
std::vector<Mount> mounts_on(const std::string& device, const fs::path& root) {
  if (folder_of_device(device, root).empty()) return {};
  std::vector<Mount> mounts = all_mounts(root);
  std::erase_if(mounts, [&](const Mount& mount) {
    return !mount.source.starts_with("/dev/") || is_from_server(mount.kind) ||
           !overlap(device, mount.source, root);
  });
  return mounts;
}

std::vector<fs::path> rest_of_btrfs(const std::string& device, const fs::path& root) {
  const fs::path own = resolved(folder_of_device(device, root));
  for (std::vector<fs::path>& devices : devices_of_each_btrfs(root)) {
    if (std::erase_if(devices, [&](const fs::path& each) { return resolved(each) == own; }) != 0)
      return std::move(devices);
  }
  return {};
}

FileSystems second_devices_of_host() {
  FileSystems found;
  for (const fs::path& device : second_devices("/")) {
    if (const auto number = device_number_in(first_line(device / "dev")))
      found[*number].writable = true;
  }
  return found;
}

bool overlaps_a_second_device(const std::string& device, const fs::path& root) {
  const fs::path own = folder_of_device(device, root);
  return !own.empty() && std::ranges::any_of(second_devices(root), [&](const fs::path& other) {
    return lies_in(own, other) || lies_in(other, own);
  });
}

Storage storage_at(const Location& location, const fs::path& root, const ImageNames& names) {
  if (location.kind == Location::Kind::kAddress) return storage_at_address_or_url(location.path);
  const fs::path device = folder_of_number(location.device.number, root);
  if (location.kind == Location::Kind::kDevice)
    return storage_of_device(device, named_drives(names, root));

  Storage storage{.local = true, .dated = true};
  if (is_from_server(location.mount.kind)) {
    storage = storage_on_server(location);
  } else if (is_cluster_file_system(location.mount)) {
    storage = as_a_file_in(storage_of_device(device, named_drives(names, root)), location.inode);
  }
  if (storage.identity.empty()) apply_names(location, names, root, storage);
  return storage;
}

Storage storage_of(const std::string& path, const fs::path& root, const ImageNames& names) {
  return is_address(path) ? storage_at_address(path) : storage_at(locate(path, root), root, names);
}

}  // namespace tenure
