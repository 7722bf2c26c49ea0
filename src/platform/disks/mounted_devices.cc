#include "platform/disks/mounted_devices.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <fstream>
#include <set>

#include "platform/disks/block_paths.h"
#include "platform/file_descriptor.h"
#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;
using Paths = std::vector<fs::path>;

std::vector<fs::path> layers_of(dev_t device) {
  return stack_of(fmt::format("/sys/dev/block/{}:{}", major(device), minor(device)));
}

bool has_devices_on_it(dev_t device) {
  const fs::path folder = fmt::format("/sys/dev/block/{}:{}", major(device), minor(device));
  return !entries_of(folder / "holders").empty();
}

void add_mounts(const std::string& mountinfo, FileSystems& found) {
  for (const MountLine& mount : parse_mounts(mountinfo)) {
    if (const auto device = device_of(mount)) found[*device].writable |= mount.writable;
  }
}

// A process's table has only what is under its root.
FileSystems in_all_tables() {
  FileSystems found;
  std::set<std::pair<fs::path, fs::path>> views;
  for (const fs::path& process : entries_of("/proc")) {
    std::error_code no_process;
    const std::pair view{read_symlink(process / "ns/mnt", no_process),
                         read_symlink(process / "root", no_process)};
    if (no_process || views.contains(view)) continue;
    std::string text;
    if (std::getline(std::ifstream(process / "mountinfo"), text, '\0')) views.insert(view);
    add_mounts(text, found);
  }
  return found;
}

// `entry` is named for it, as those under /sys/fs are.
std::optional<dev_t> device_of(const fs::path& entry) {
  return device_number_in(first_line("/sys/class/block" / entry.filename() / "dev"));
}

// A table names only one of a Btrfs pool's devices.
std::optional<bool> is_writable_in(const FileSystems& table, const fs::path& entry) {
  const fs::path folder = entry.parent_path();
  for (const fs::path& part : folder.filename() == "devices" ? entries_of(folder) : Paths{entry}) {
    const auto found = table.find(device_of(part).value_or(0));
    if (found != table.end()) return found->second.writable;
  }
  return std::nullopt;
}

// Unset if nothing shows it.
std::optional<bool> is_writable(const fs::path& entry, const FileSystems& table,
                                std::optional<FileSystems>& elsewhere) {
  if (const std::optional<bool> shown = is_writable_in(table, entry)) return shown;
  const fs::path kind = entry.parent_path().filename();
  if (kind == "erofs") return false;
  if (kind == "ext4") {
    const std::string state = first_line("/proc/fs/ext4" / entry.filename() / "options");
    return state.empty() ? std::nullopt : std::optional(state != "ro");
  }
  if (!elsewhere) elsewhere = in_all_tables();
  return is_writable_in(*elsewhere, entry);
}

}  // namespace

std::optional<dev_t> device_number_in(const std::string& text) {
  const char* const end = text.data() + text.size();
  uint32_t high = 0;
  uint32_t low = 0;
  const auto [colon, error] = std::from_chars(text.data(), end, high);
  if (error != std::errc() || *colon != ':' ||
      std::from_chars(colon + 1, end, low).ec != std::errc())
    return std::nullopt;
  return makedev(high, low);
}

std::string device_path_of(dev_t device) {
  std::error_code gone;
  const fs::path link = fmt::format("/sys/dev/block/{}:{}", major(device), minor(device));
  return "/dev" / read_symlink(link, gone).filename();
}

bool is_built_on(dev_t device, dev_t base, std::optional<dev_t> (*device_at)(const std::string&)) {
  std::vector<fs::path> layers = layers_of(device);
  for (size_t next = 0; next < layers.size(); ++next) {
    if (const auto below = device_at(first_line(layers[next] / "loop/backing_file")))
      std::ranges::move(layers_of(*below), std::back_inserter(layers));
  }
  const std::vector<fs::path> own = layers_of(base);
  return !own.empty() && std::ranges::count(layers, own.front()) != 0;
}

// A line is "36 35 8:1 / /boot rw,noatime shared:1 - ext4 /dev/sda1 rw".
std::vector<MountLine> parse_mounts(const std::string& mountinfo) {
  // Streams would take several times as long, and grants wait for this.
  const auto take = [](std::string_view& text, char end) {
    const std::string_view taken = text.substr(0, text.find(end));
    text.remove_prefix(std::min(taken.size() + 1, text.size()));
    return taken;
  };
  std::vector<MountLine> mounts;
  for (std::string_view lines = mountinfo; !lines.empty();) {
    std::string_view line = take(lines, '\n');
    std::array<std::string_view, 5> words;
    for (std::string_view& word : words) word = take(line, ' ');
    while (!line.empty() && take(line, ' ') != "-") continue;
    MountLine& mount = mounts.emplace_back(device_number_in(std::string(words[2])).value_or(0));
    mount.point = words[4];
    mount.type = take(line, ' ');
    mount.source = take(line, ' ');
    mount.writable = line.starts_with("rw");
  }
  return mounts;
}

// Btrfs numbers its files apart from its devices. A source outside /dev could be on a file server.
std::optional<dev_t> device_of(const MountLine& mount) {
  struct stat node{};
  if (major(mount.number) != 0) return mount.number;
  if (mount.source.starts_with("/dev/") && stat(mount.source.c_str(), &node) == 0 &&
      S_ISBLK(node.st_mode))
    return node.st_rdev;
  return std::nullopt;
}

FileSystems file_systems_in(const std::string& mountinfo) {
  FileSystems table;
  add_mounts(mountinfo, table);
  FileSystems found = table;
  std::optional<FileSystems> elsewhere;
  std::vector<fs::path> folders{"/sys/fs/ext4", "/sys/fs/xfs", "/sys/fs/f2fs", "/sys/fs/erofs"};
  for (const fs::path& pool : entries_of("/sys/fs/btrfs")) folders.push_back(pool / "devices");
  for (const fs::path& folder : folders) {
    for (const fs::path& entry : entries_of(folder)) {
      const std::optional<dev_t> device = device_of(entry);
      struct stat node{};
      if (!device || lstat(entry.c_str(), &node) != 0) continue;
      const std::optional<bool> writable = is_writable(entry, table, elsewhere);
      // sysfs reuses no inode number.
      found[*device] = {node.st_ino, writable.value_or(true), !writable.has_value()};
    }
  }
  return found;
}

bool is_unclaimed(const char* device_path) {
  const FileDescriptor claim(open(device_path, O_RDONLY | O_EXCL | O_NONBLOCK | O_CLOEXEC));
  return claim || errno != EBUSY;
}

void drop_ended(FileSystems& awaited, const FileSystems& mounted, bool (*unclaimed)(const char*)) {
  std::erase_if(awaited, [&](const auto& entry) {
    const auto& [device, old] = entry;
    const auto now = mounted.find(device);
    if (now == mounted.end())
      return has_devices_on_it(device) || unclaimed(device_path_of(device).c_str());
    return old.serial != 0 && now->second.serial > old.serial;
  });
}

}  // namespace tenure
