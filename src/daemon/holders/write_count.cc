#include "daemon/holders/write_count.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <set>

#include "base/unescaped.h"
#include "platform/deputy.h"
#include "platform/disks/mounted_devices.h"
#include "platform/procfs.h"

namespace tenure {
namespace {

using enum CountedFile::Writers;

struct Question {
  const char* mount;
  const void* handle;
  uint32_t major;
  uint32_t minor;
  uint64_t inode;
};

// The handle is the client's word, and merely to open a device can set something off.
[[clang::disable_sanitizer_instrumentation]] bool is_that_file(long mount, const Question& file) {
  const long seen = syscall(SYS_open_by_handle_at, mount, file.handle, O_PATH | O_CLOEXEC);
  struct statx found;
  const bool is_it = syscall(SYS_statx, seen, "", AT_EMPTY_PATH, STATX_INO, &found) == 0 &&
                     S_ISREG(found.stx_mode) && found.stx_ino == file.inode &&
                     found.stx_dev_major == file.major && found.stx_dev_minor == file.minor;
  syscall(SYS_close, seen);
  return is_it;
}

// A writer that opens the file in this moment waits for the close, and has us sent a signal.
// SIGIO, the usual one, would be fatal.
[[clang::disable_sanitizer_instrumentation]] long try_a_read_lease(void* argument) {
  const Question& file = *static_cast<const Question*>(argument);
  const long mount = syscall(SYS_openat, AT_FDCWD, file.mount, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  const long opened = is_that_file(mount, file) ? syscall(SYS_open_by_handle_at, mount, file.handle,
                                                          O_RDONLY | O_NONBLOCK | O_CLOEXEC)
                                                : -1;
  auto writers = kUnknown;
  if (syscall(SYS_fcntl, opened, F_SETSIG, SIGURG) == 0) {
    const bool leased = syscall(SYS_fcntl, opened, F_SETLEASE, F_RDLCK) == 0;
    writers = leased ? kNone : errno == EAGAIN ? kSome : kUnknown;
  }
  syscall(SYS_close, opened);
  syscall(SYS_close, mount);
  return static_cast<long>(writers);
}

bool has_counts(const std::string& kind) {
  static const std::set<std::string> kKinds{"ext4", "fuse", "ocfs2", "tmpfs", "xfs"};
  return kKinds.contains(kind.substr(0, kind.find('.')));
}

// Unset if that process has no mount of the file's file system.
std::optional<CountedFile::Writers> ask_through(pid_t pid, const CountedFile& file) {
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> handle{};
  file.handle.copy(handle.data(), handle.size());
  std::optional<CountedFile::Writers> writers;
  const std::string process = fmt::format("/proc/{}", pid);
  for (const MountLine& mount : parse_mounts(procfs::text_of(process + "/mountinfo"))) {
    if (mount.number != file.file_system || writers.value_or(kUnknown) != kUnknown) continue;
    const std::string folder = process + "/root" + unescaped(mount.point);
    Question question{folder.c_str(), handle.data(), major(file.file_system),
                      minor(file.file_system), file.inode};
    const long answer = has_counts(mount.type) ? run_by_deputy(try_a_read_lease, &question) : -1;
    writers = answer < 0 ? kUnknown : static_cast<CountedFile::Writers>(answer);
  }
  return writers;
}

}  // namespace

CountedFile CountedFile::at(const Location& location) {
  if (!has_counts(location.mount.kind)) return {};
  return {location.local_handle.substr(0, sizeof(file_handle) + MAX_HANDLE_SZ),
          location.file_system, location.inode};
}

// It may be mounted only in a container.
CountedFile::Writers CountedFile::writers() const try {
  if (const auto own = ask_through(getpid(), *this)) return *own;
  std::set<std::filesystem::path> spaces;
  for (const pid_t pid : procfs::other_processes()) {
    std::error_code gone;
    if (!spaces.insert(std::filesystem::read_symlink(fmt::format("/proc/{}/ns/mnt", pid), gone))
             .second)
      continue;
    if (const Writers theirs = ask_through(pid, *this).value_or(kUnknown); theirs != kUnknown)
      return theirs;
  }
  return kUnknown;
} catch (const std::system_error&) {
  return kUnknown;
}

// Linux mounts a block device only once, however often it is asked to.
bool CountedFile::has_one_count() const { return major(file_system) != 0; }

}  // namespace tenure
