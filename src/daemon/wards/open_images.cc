#include "daemon/wards/open_images.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <optional>
#include <sstream>

#include "daemon/holders/procfs.h"

namespace tenure {
namespace {

constexpr uint64_t kWritersByte = 101;

// A lock's line ends with its first byte and its last, as in
// "lock:  1: OFDLCK ADVISORY  READ -1 00:06:412 100 101". NFS may show that same lock as POSIX.
bool has_writers_lock(const std::string& fdinfo) {
  std::istringstream words(fdinfo);
  for (std::string word; words >> word;) {
    if (word != "OFDLCK" && word != "POSIX") continue;
    uint64_t first = 0;
    std::string last;
    words >> word >> word >> word >> word >> first >> last;
    if (first <= kWritersByte && (last == "EOF" || std::stoull(last) >= kWritersByte)) return true;
  }
  return false;
}

bool is_writable(const std::filesystem::path& link) {
  struct stat mode{};
  return lstat(link.c_str(), &mode) == 0 && (mode.st_mode & S_IWUSR) != 0;
}

std::optional<OpenImage> image_behind(const std::filesystem::path& link) {
  struct statx file{};
  if (statx(AT_FDCWD, link.c_str(), AT_STATX_DONT_SYNC,
            STATX_TYPE | STATX_INO | STATX_MNT_ID | STATX_BTIME, &file) != 0 ||
      !(S_ISREG(file.stx_mode) || S_ISBLK(file.stx_mode)))
    return std::nullopt;
  std::error_code closed;
  return OpenImage{.path = read_symlink(link, closed),
                   .device = makedev(file.stx_rdev_major, file.stx_rdev_minor),
                   .inode = file.stx_ino,
                   .mount = file.stx_mnt_id,
                   .is_writable = is_writable(link),
                   .born = birth_in(file),
                   .file_system = makedev(file.stx_dev_major, file.stx_dev_minor)};
}

}  // namespace

// libvirt gives each QEMU a /dev of its own, so only a device's number is the same.
bool OpenImage::is_at(const Location& image) const {
  if (image.kind == Location::Kind::kDevice) return device == image.device.number;
  return device == 0 && inode == image.inode && path == image.file;
}

std::vector<OpenImage> images_open_in(pid_t pid) {
  const std::filesystem::path process = fmt::format("/proc/{}", pid);
  std::vector<OpenImage> images;
  for (const std::filesystem::path& link : procfs::listing_of(process / "fd")) {
    std::optional<OpenImage> image = image_behind(link);
    if (!image) continue;
    image->may_write = has_writers_lock(procfs::text_of(process / "fdinfo" / link.filename()));
    images.push_back(std::move(*image));
  }
  return images;
}

std::vector<OpenImage> images_writable_in(pid_t pid) {
  std::vector<OpenImage> images;
  for (const char* const folder : {"fd", "map_files"}) {
    for (const auto& link : procfs::listing_of(fmt::format("/proc/{}/{}", pid, folder))) {
      if (auto image = is_writable(link) ? image_behind(link) : std::nullopt)
        images.push_back(std::move(*image));
    }
  }
  return images;
}

}  // namespace tenure
