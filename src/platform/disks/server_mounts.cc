#include "platform/disks/server_mounts.h"

#include <sys/sysmacros.h>

#include <set>

#include "base/unescaped.h"
#include "platform/disks/mounted_devices.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

// The types of the file systems that have been found, by their numbers.
using Found = std::map<dev_t, std::string>;

bool is_smb(std::string_view type) { return type.starts_with("cifs") || type.starts_with("smb3"); }

std::string link_in(const fs::path& process, const char* name) {
  std::error_code gone;
  return read_symlink(process / name, gone);
}

// Each has a folder in /sys/class/bdi, whoever can see it: "0:45" for NFS and FUSE, or "cifs-2".
bool some_are_hidden(const Found& found, const fs::path& root) {
  auto smb = std::ranges::count_if(found, [](const auto& one) { return is_smb(one.second); });
  return std::ranges::any_of(entries_of(root / "sys/class/bdi"), [&](const fs::path& folder) {
    if (is_smb(folder.filename().string())) return --smb < 0;
    const std::optional<dev_t> number = device_number_in(folder.filename());
    std::error_code ignored;
    return number && major(*number) == 0 && !found.contains(*number) &&
           !exists(root / "sys/fs/fuse/connections" / std::to_string(minor(*number)), ignored);
  });
}

// A container has copies of the host's mounts, which use no connection of its own.
void add_new(const fs::path& process, Found& found, ServerMounts& mounts) {
  std::string table;
  std::getline(std::ifstream(process / "mountinfo"), table, '\0');
  const bool own = process.filename() == "self";
  std::set<std::string> points;
  for (const MountLine& line : parse_mounts(table)) {
    if (!found.emplace(line.number, line.type).second) continue;
    mounts.can_write_to_smb |= is_smb(line.type) && line.writable;
    if (line.type.starts_with("nfs")) points.insert(line.point);
  }
  if (!own && points.empty()) return;
  std::string network = link_in(process, "ns/net");
  if (network == link_in(process.parent_path() / "self", "ns/net")) network.clear();
  for (auto& [point, mount] : nfs_mounts(process / "mountstats")) {
    if (own || points.contains(point))
      mounts.nfs.push_back({process, unescaped(point), network, std::move(mount)});
  }
}

}  // namespace

// A process's table has only what is under its root.
ServerMounts::ServerMounts(const fs::path& root) {
  Found found;
  add_new(root / "proc/self", found, *this);
  if (!some_are_hidden(found, root)) return;
  const auto view_of = [](const fs::path& process) {
    return link_in(process, "ns/mnt") + link_in(process, "root");
  };
  std::set<std::string> views{"", view_of(root / "proc/self")};
  for (const fs::path& process : entries_of(root / "proc")) {
    if (views.insert(view_of(process)).second) add_new(process, found, *this);
  }
}

}  // namespace tenure
