#include "images/location.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <mntent.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <array>
#include <cstdlib>
#include <fstream>
#include <memory>
#include <sstream>

#include "base/unescaped.h"

namespace tenure {

namespace fs = std::filesystem;

namespace {

// A bind mount of a server's folder or file has the whole file system's source, unless it is NFS.
// Only mountinfo has the part that was bound.
std::string source_of_bound_part(const Mount& mount, const fs::path& process) {
  const bool is_smb = mount.source.starts_with("//");
  if (!is_smb && mount.source.find(":/") == std::string::npos) return mount.source;
  std::string part = "/";
  std::ifstream table(process / "mountinfo");
  for (std::string line; std::getline(table, line);) {
    std::array<std::string, 5> fields;
    std::istringstream words(line);
    for (std::string& field : fields) words >> field;
    if (unescaped(fields[4]) == mount.folder) part = unescaped(fields[3]);
  }
  if (part == "/") return mount.source;
  // In "//server/share/folder", the part begins with that folder too.
  const size_t folder = mount.source.find('/', mount.source.find('/', 2) + 1);
  if (is_smb && folder != std::string::npos && part.starts_with(mount.source.substr(folder)))
    return mount.source.substr(0, folder) + part;
  return mount.source + part;
}

std::string local_handle_of(const std::string& file) {
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> room{};
  auto* const handle = reinterpret_cast<file_handle*>(room.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  if (int mount = 0; name_to_handle_at(AT_FDCWD, file.c_str(), handle, &mount, 0) != 0) return "";
  return {room.data(), sizeof(file_handle) + handle->handle_bytes};
}

// The server's own handle has its file system's ID, and the inode's number and generation.
std::string handle_on_nfs(const std::string& local) {
  if (local.size() <= sizeof(file_handle)) return "";
  const std::vector<unsigned char> bytes(local.begin() + sizeof(file_handle), local.end());
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

// Ceph's has only the inode's number, and each of its file systems counts from the same one.
std::string handle_on_ceph(const Location& file) {
  constexpr uint64_t kSecond = 1'000'000'000;
  if (file.inode == 0) return "";
  return fmt::format("{} born {}.{:09}", file.inode, file.born / kSecond, file.born % kSecond);
}

std::vector<Mount> mounts_of(const fs::path& process) {
  const auto close = [](FILE* table) { endmntent(table); };
  const std::unique_ptr<FILE, decltype(close)> table(setmntent((process / "mounts").c_str(), "re"));
  std::vector<Mount> mounts;
  mntent entry{};
  std::array<char, 16384> line;
  while (table && getmntent_r(table.get(), &entry, line.data(), line.size()) != nullptr) {
    const char* const option = hasmntopt(&entry, "addr");
    const std::string address = option != nullptr ? option : "";
    mounts.push_back({entry.mnt_fsname, entry.mnt_dir, entry.mnt_type,
                      address.substr(0, address.find(',')).substr(address.find('=') + 1),
                      hasmntopt(&entry, "ro") != entry.mnt_opts, entry.mnt_opts});
  }
  return mounts;
}

// A later mount hides the earlier ones at or below its folder.
Mount mount_seen_by(const fs::path& process, const std::string& file) {
  Mount found;
  for (Mount& mount : mounts_of(process)) {
    if (mount.folder != "/" && !(file + "/").starts_with(mount.folder + "/")) continue;
    if (mount.folder == "/" && found.folder.size() > 1) continue;  // The root may be listed late.
    found = std::move(mount);
  }
  return found;
}

}  // namespace

uint64_t birth_in(const struct statx& file) {
  if ((file.stx_mask & STATX_BTIME) == 0) return 0;
  return static_cast<uint64_t>(file.stx_btime.tv_sec) * 1'000'000'000 + file.stx_btime.tv_nsec;
}

// sysfs reuses no inode number.
BlockDevice BlockDevice::with_number(uint64_t number) {
  const std::string folder = fmt::format("/sys/dev/block/{}:{}", major(number), minor(number));
  struct stat status{};
  return {number, stat(folder.c_str(), &status) == 0 ? status.st_ino : 0};
}

fs::path system_root() {
  const char* const chosen = secure_getenv("TENURE_LIBVIRT_ROOT");
  return chosen != nullptr ? chosen : "/";
}

bool is_address(std::string_view image) {
  return !image.starts_with('/') && image.find("://") != std::string_view::npos;
}

std::vector<Mount> all_mounts(const fs::path& root) { return mounts_of(root / "proc/self"); }

Mount mount_of(const std::string& file, const fs::path& root) {
  return mount_seen_by(root / "proc/self", file);
}

void find_mount(Location& file, const fs::path& process) {
  file.mount = mount_seen_by(process, file.file);
  file.mount.source = source_of_bound_part(file.mount, process);
  if (file.mount.kind.starts_with("nfs")) file.handle = handle_on_nfs(file.local_handle);
  if (file.mount.kind == "ceph") file.handle = handle_on_ceph(file);
  // FUSE may give another time at each look, as from another replica.
  if (file.mount.kind.starts_with("fuse")) file.born = 0;
}

bool is_cluster_file_system(const Mount& mount) {
  return mount.kind == "gfs2" || mount.kind == "ocfs2";
}

Location locate(const std::string& path, const fs::path& root) {
  using enum Location::Kind;
  if (is_address(path)) return {.kind = kAddress, .path = path};
  std::error_code missing;
  Location found{.path = fs::absolute(path, missing)};
  struct stat status{};
  if (stat(path.c_str(), &status) == 0 && S_ISBLK(status.st_mode))
    return {
        .kind = kDevice, .path = found.path, .device = BlockDevice::with_number(status.st_rdev)};

  if (S_ISREG(status.st_mode)) found.kind = kFile;
  found.inode = status.st_ino;
  found.file_system = status.st_dev;
  found.file = fs::canonical(path, missing);
  if (missing) found.file = path;
  found.local_handle = local_handle_of(found.file);
  if (struct statx file{}; statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &file) == 0 &&
                           file.stx_ino == found.inode)
    found.born = birth_in(file);
  find_mount(found, root / "proc/self");
  if (is_cluster_file_system(found.mount) && stat(found.mount.source.c_str(), &status) == 0)
    found.device = BlockDevice::with_number(status.st_rdev);
  return found;
}

}  // namespace tenure
