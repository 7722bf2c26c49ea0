#include "daemon/images/own_view.h"

#include <algorithm>
#include <array>
#include <fstream>
#include <sstream>

#include "base/unescaped.h"
#include "config/image_map.h"
#include "platform/disks/mounted_devices.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

// A mount shows one `part` of a file system at its `point`.
struct Window {
  dev_t file_system = 0;
  std::string part;
  std::string point;
};
using Windows = std::vector<Window>;

Windows windows_of(const fs::path& process) {
  Windows windows;
  std::ifstream table(process / "mountinfo");
  for (std::string line; std::getline(table, line);) {
    std::array<std::string, 5> fields;
    std::istringstream words(line);
    for (std::string& field : fields) words >> field;
    windows.push_back(
        {device_number_in(fields[2]).value_or(0), unescaped(fields[3]), unescaped(fields[4])});
  }
  return windows;
}

// As in mount_of.
const Window* window_of(const fs::path& file, const Windows& windows) {
  const Window* found = nullptr;
  for (const Window& window : windows) {
    if (path_within(file, window.point) && (window.point != "/" || !found || found->point == "/"))
      found = &window;
  }
  return found;
}

fs::path joined(const std::string& folder, const std::string& inside) {
  return inside == "." ? fs::path(folder) : fs::path(folder) / inside;
}

// The paths by which `own` reach the file that `window` has at `file`.
std::vector<std::string> paths_to(const fs::path& file, const Window& window, const Windows& own) {
  const fs::path in_file_system = joined(window.part, *path_within(file, window.point));
  std::vector<std::string> paths;
  for (const Window& other : own) {
    const auto inside = path_within(in_file_system, other.part);
    if (other.file_system != window.file_system || !inside) continue;
    const fs::path path = joined(other.point, *inside);
    if (window_of(path, own) == &other) paths.push_back(path);
  }
  return paths;
}

fs::path target_of(const fs::path& link) {
  std::error_code gone;
  return read_symlink(link, gone);
}

// The table of a chroot leaves out the mount that the chroot itself lies in.
Result<Location> out_of_chroot(Location file, const fs::path& client, const fs::path& self) {
  file.file = target_of(client / "root") / fs::path(file.file).relative_path();
  const Windows own = windows_of(self);
  const Window* const window = window_of(file.file, own);
  if (window == nullptr || (window->file_system != file.file_system &&
                            target_of(client / "ns/mnt") != target_of(self / "ns/mnt"))) {
    return failure(
        "nothing shows which file system it is on, so another host could be writing it. Make this "
        "process's root folder a mount, as with mount --rbind");
  }
  find_mount(file, self);
  return file;
}

Location in_named_folder(Location file, const fs::path& client, const fs::path& self,
                         const ImageNames& names) {
  const Windows theirs = windows_of(client);
  const Window* const window = window_of(file.file, theirs);
  if (window == nullptr) return file;
  const Windows own = windows_of(self);
  std::vector<std::string> paths = paths_to(file.file, *window, own);
  std::erase_if(paths, [&](const std::string& path) { return !line_for(path, names); });
  if (paths.empty()) return file;
  // Its mount is a part of its identity, and a container may have bound more at the same path.
  const bool has_same_path = std::ranges::count(paths, file.file) != 0;
  if (has_same_path && window_of(file.file, own)->point == window->point) return file;
  if (!has_same_path) file.file = paths.front();
  find_mount(file, self);
  return file;
}

}  // namespace

bool is_beside_a_named_folder(const Location& file, pid_t client, const ImageNames& names,
                              const fs::path& root) {
  if (names.empty()) return false;
  const Windows theirs = windows_of(root / "proc" / std::to_string(client));
  const Window* const window = window_of(file.file, theirs);
  const dev_t file_system = window != nullptr ? window->file_system : file.file_system;
  const Windows own = windows_of(root / "proc/self");
  return std::ranges::any_of(names, [&](const auto& line) {
    const Window* const named = window_of(line.first, own);
    return line.second != ImageMap::kLocal && named != nullptr && named->file_system == file_system;
  });
}

Result<Location> in_own_view(Location claimed, pid_t client, const ImageNames& names,
                             const fs::path& root) {
  if (claimed.kind == Location::Kind::kDevice)
    claimed.device = BlockDevice::with_number(claimed.device.number);
  if (claimed.kind != Location::Kind::kFile) return claimed;

  const fs::path self = root / "proc/self";
  const fs::path process = root / "proc" / std::to_string(client);
  if (claimed.mount.folder.empty()) find_mount(claimed, process);
  const bool is_in_chroot = claimed.mount.folder.empty();
  Result<Location> found = is_in_chroot ? out_of_chroot(claimed, process, self) : claimed;
  return found.map([&](Location file) {
    // The client may have no node for the mount's source.
    if (is_cluster_file_system(file.mount) && file.device.number == 0)
      file.device = BlockDevice::with_number(file.file_system);
    if (names.empty() || !storage_at(file, root, {}).identity.empty()) return file;
    return in_named_folder(std::move(file), is_in_chroot ? self : process, self, names);
  });
}

}  // namespace tenure
