#include "images/open_files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/kcmp.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <sstream>
#include <thread>

#include "base/time.h"
#include "base/unescaped.h"
#include "images/files_by_path.h"
#include "images/storage.h"
#include "platform/procfs.h"

namespace tenure {

// libvirt gives each QEMU a /dev of its own, so only a device's number is the same.
bool OpenImage::is_at(const Location& image) const {
  if (image.kind == Location::Kind::kDevice) return device == image.device.number;
  return device == 0 && inode == image.inode && path == image.file;
}

bool OpenImage::is_among(const std::set<dev_t>& devices) const {
  if (inode != 0) return devices.contains(device);
  const std::filesystem::path name = std::filesystem::path(path).filename();
  return std::ranges::any_of(devices, [&](dev_t each) {
    const std::filesystem::path folder = folder_of_number(each, "/");
    std::error_code gone;
    return name == read_symlink(folder, gone).filename() ||
           name.native() + "\n" == procfs::text_of(folder / "dm/name");
  });
}

namespace open_files {
namespace {

namespace fs = std::filesystem;

bool is_writable(int folder, const char* link) {
  struct stat mode{};
  return fstatat(folder, link, &mode, AT_SYMLINK_NOFOLLOW) == 0 && (mode.st_mode & S_IWUSR) != 0;
}

std::optional<OpenImage> behind_link(int folder, const char* link) {
  struct statx file{};
  if (statx(folder, link, AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO | STATX_MNT_ID | STATX_BTIME,
            &file) != 0 ||
      !(S_ISREG(file.stx_mode) || S_ISBLK(file.stx_mode)))
    return std::nullopt;
  std::array<char, PATH_MAX> path;
  const ssize_t length = readlinkat(folder, link, path.data(), path.size());
  return OpenImage{.path = {path.data(), static_cast<size_t>(std::max<ssize_t>(length, 0))},
                   .device = makedev(file.stx_rdev_major, file.stx_rdev_minor),
                   .inode = file.stx_ino,
                   .mount = file.stx_mnt_id,
                   .is_writable = is_writable(folder, link),
                   .born = birth_in(file),
                   .file_system = makedev(file.stx_dev_major, file.stx_dev_minor)};
}

void add_if_writable(const procfs::Folder& folder, const char* link,
                     std::vector<OpenImage>& images) {
  if (auto image = is_writable(folder.get(), link) ? behind_link(folder.get(), link) : std::nullopt)
    images.push_back(std::move(*image));
}

// One for each table of descriptors. A thread has its own after unshare(CLONE_FILES), and the first
// has none once it has ended.
std::vector<pid_t> threads_with_own_files(pid_t pid, const procfs::Folder& process) {
  std::vector<pid_t> found;
  for (const pid_t thread : procfs::threads_of(pid, process)) {
    const auto shares = [thread](pid_t other) {
      return syscall(SYS_kcmp, other, thread, KCMP_FILES, 0, 0) == 0;
    };
    // To compare it with all would take long if each has its own.
    if (found.empty() || !(shares(found.front()) || shares(found.back()))) found.push_back(thread);
  }
  return found;
}

// After "UserFiles:\t2" come lines such as "    1: /pool/vm". Linux 6.1 gives only "vm". It leaves
// them out while the ring is busy, and later versions leave out the empty places too.
std::vector<std::string> files_of_ring(const fs::path& fdinfo) {
  constexpr int kMostTries = 20;
  std::vector<std::string> files;
  for (int tries = 1;; ++tries, std::this_thread::sleep_for(1ms)) {
    const std::string text = procfs::text_of(fdinfo);
    std::istringstream lines(text.substr(std::min(text.find("\nUserFiles:"), text.size())));
    std::string line;
    size_t places = 1;
    lines >> line >> places >> std::ws;
    while (std::getline(lines, line) && line.find(": ") != line.npos && !line.starts_with("User"))
      files.push_back(unescaped(line.substr(line.find(": ") + 2)));
    if (text.empty() || places == 0 || !files.empty() || tries == kMostTries) return files;
  }
}

void add_descriptors(pid_t thread, const procfs::Folder& folder, std::vector<OpenImage>& images) {
  const procfs::Folder links(folder, "fd");
  std::vector<fs::path> rings;
  for (const std::string& link : links.names()) {
    const std::string target = links.start_of_target(link.c_str());
    if (target == "anon_inode:[io_uring]")
      rings.emplace_back(fmt::format("/proc/{}/fdinfo/{}", thread, link));
    if (target.starts_with('/')) add_if_writable(links, link.c_str(), images);
  }
  // These come last, as the descriptor may just have been registered and closed.
  for (const fs::path& ring : rings) {
    for (const std::string& file : files_of_ring(ring))
      images.push_back(files_by_path::seen_by(thread, file));
  }
}

// A line is "7f00-7f10 rw-s 00000000 00:2d 812 /pool/vm". One with "r--s" can be made writable.
void add_mappings(const procfs::Folder& folder, std::vector<OpenImage>& images) {
  std::istringstream lines(folder.text_of("maps"));
  for (std::string line; std::getline(lines, line);) {
    if (line[line.find(' ') + 4] != 's') continue;
    const std::string link = fmt::format("map_files/{:x}-{:x}", std::stoull(line, nullptr, 16),
                                         std::stoull(line.substr(line.find('-') + 1), nullptr, 16));
    add_if_writable(folder, link.c_str(), images);
  }
}

std::vector<Served> writable_loops() {
  std::vector<Served> loops;
  for (const fs::path& folder : procfs::listing_of("/sys/block")) {
    if (!folder.filename().native().starts_with("loop")) continue;
    std::string file = procfs::text_of(folder / "loop/backing_file");
    if (file.empty() || procfs::text_of(folder / "ro") == "1\n") continue;
    file.pop_back();
    const std::string device = "/dev" / folder.filename();
    loops.push_back({device, files_by_path::behind_loop(device, file)});
  }
  return loops;
}

// The target has its file open for writing for as long as the LUN exists. A line of its `info` is
// "TCM FILEIO ID: 0        File: /pool/vm  Size: 1048576  Mode: O_DSYNC".
std::vector<Served> files_of_luns() {
  constexpr std::string_view kBefore = " File: ";
  std::vector<Served> luns;
  for (const fs::path& adapter : procfs::listing_of("/sys/kernel/config/target/core")) {
    if (!adapter.filename().native().starts_with("fileio_")) continue;
    for (const fs::path& lun : procfs::listing_of(adapter)) {
      const std::string info =
          lun.filename().native().starts_with("hba_") ? "" : procfs::text_of(lun / "info");
      const size_t start = info.find(kBefore);
      if (start == std::string::npos) continue;
      const std::string rest = info.substr(start + kBefore.size());
      luns.push_back({"the SCSI target's LUN " + lun.filename().native(),
                      files_by_path::seen_by(getpid(), rest.substr(0, rest.rfind("  Size: ")))});
    }
  }
  return luns;
}

}  // namespace

std::optional<OpenImage> behind(const fs::path& link) {
  return behind_link(AT_FDCWD, link.c_str());
}

std::vector<OpenImage> writable_in(pid_t pid) {
  std::vector<OpenImage> images;
  const auto add = [&](pid_t thread, const procfs::Folder& folder) {
    add_descriptors(thread, folder, images);
    add_mappings(folder, images);
  };
  const auto folder_of = [](pid_t task) {
    return procfs::Folder(fmt::format("/proc/{}", task).c_str());
  };
  const procfs::Folder process = folder_of(pid);
  for (const pid_t thread : threads_with_own_files(pid, process))
    thread == pid ? add(pid, process) : add(thread, folder_of(thread));
  return images;
}

std::vector<Served> served_by_kernel() {
  std::vector<Served> all = writable_loops();
  std::ranges::move(files_of_luns(), std::back_inserter(all));
  return all;
}

}  // namespace open_files
}  // namespace tenure
