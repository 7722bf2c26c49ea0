#include "client/write_tally.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <set>
#include <sstream>

#include "platform/clock.h"

namespace tenure {
namespace {

struct OpenFiles {
  std::set<uint64_t> devices;
  std::set<uint64_t> file_systems;
  bool asynchronous = false;
};

bool kernel_counts() {
  static const bool kCounts = access("/proc/self/io", F_OK) == 0;
  return kCounts;
}

// A child's writes are counted once it has been waited for, and never if SIGCHLD is ignored.
bool may_have_uncounted_children() {
  siginfo_t child{};
  struct sigaction action{};
  sigaction(SIGCHLD, nullptr, &action);
  return waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT | __WALL) == 0 ||
         action.sa_handler == SIG_IGN || (action.sa_flags & SA_NOCLDWAIT) != 0;
}

void add_descriptor(const std::filesystem::path& link, OpenFiles& files) {
  const int descriptor = std::stoi(link.filename());
  const int flags = fcntl(descriptor, F_GETFL);
  struct statx file{};
  if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY ||
      statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &file) != 0)
    return;
  if (S_ISBLK(file.stx_mode))
    files.devices.insert(makedev(file.stx_rdev_major, file.stx_rdev_minor));
  if (S_ISREG(file.stx_mode) && (flags & (O_DIRECT | O_DSYNC)) == 0)
    files.file_systems.insert(makedev(file.stx_dev_major, file.stx_dev_minor));
}

// A line is "7f00-7f10 rw-s 00000000 00:2d 812 /mnt/image". Rings and AIO contexts are mapped too.
void add_mapping(const std::string& line, OpenFiles& files) {
  if (line.find("s ", line.find(' ')) != line.find(' ') + 4) return;
  files.asynchronous |= line.ends_with("[io_uring]") || line.ends_with("/[aio] (deleted)");
  std::istringstream words(line);
  std::string skipped;
  uint32_t high = 0;
  uint32_t low = 0;
  char colon = 0;
  if (words >> skipped >> skipped >> skipped >> std::hex >> high >> colon >> low)
    files.file_systems.insert(makedev(high, low));
}

std::optional<OpenFiles> open_files() {
  OpenFiles files;
  std::error_code error;
  for (std::filesystem::directory_iterator link("/proc/thread-self/fd", error), end; link != end;
       link.increment(error)) {
    add_descriptor(link->path(), files);
  }
  std::ifstream mappings("/proc/thread-self/maps");
  for (std::string line; std::getline(mappings, line);) add_mapping(line, files);
  const bool fits = files.devices.size() + files.file_systems.size() <= wire::kMaxLeasesPerCall;
  return !error && mappings.eof() && fits ? std::optional(files) : std::nullopt;
}

}  // namespace

uint64_t device_folder() {
  struct stat folder{};
  struct statvfs mount{};
  const bool writable =
      stat("/dev", &folder) == 0 && statvfs("/dev", &mount) == 0 && (mount.f_flag & ST_RDONLY) == 0;
  return writable ? folder.st_dev : 0;
}

WriteTally WriteTally::now() {
  rusage own{};
  rusage children{};
  getrusage(RUSAGE_SELF, &own);
  getrusage(RUSAGE_CHILDREN, &children);
  // Files get their times from the coarse clock.
  return {boot_time(), read_clock(CLOCK_REALTIME_COARSE), own.ru_oublock, children.ru_oublock,
          children.ru_minflt};
}

bool WriteTally::may_have_written() const {
  return !kernel_counts() || now().own_blocks != own_blocks || may_have_had_children();
}

// A child that is waited for between the two looks is seen by the second.
bool WriteTally::may_have_had_children() const {
  return may_have_uncounted_children() || now().childrens_faults != childrens_faults;
}

bool WriteTally::counts_childrens_writes() const {
  return !kernel_counts() || now().childrens_blocks != childrens_blocks;
}

wire::Written WriteTally::written() const {
  const WriteTally later = now();
  // If only a child that still runs can have written, this process's files do not matter.
  const bool counted = !kernel_counts() || later.own_blocks != own_blocks ||
                       later.childrens_blocks != childrens_blocks;
  const std::optional<OpenFiles> files = counted ? open_files() : OpenFiles();
  const bool clock_went_back = later.wall - wall < later.boot - boot - 50ms;
  if (!files || clock_went_back) return {};
  // A child may have been in a container, with device nodes of its own.
  return {.since_us = static_cast<uint64_t>(wall.count()),
          .device_folder = later.childrens_blocks == childrens_blocks ? device_folder() : 0,
          .devices = {files->devices.begin(), files->devices.end()},
          .file_systems = {files->file_systems.begin(), files->file_systems.end()},
          .asynchronous = files->asynchronous};
}

}  // namespace tenure
