#include "daemon/holders/write_count.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <csignal>
#include <set>

#include "base/names.h"
#include "platform/deputy.h"

namespace tenure {
namespace {

using enum CountedFile::Writers;

struct Question {
  const char* path;
  uint32_t major;
  uint32_t minor;
  uint64_t inode;
};

[[clang::disable_sanitizer_instrumentation]] bool is_at(long folder, const char* path,
                                                        const Question& file) {
  struct statx found;
  return syscall(SYS_statx, folder, path, AT_EMPTY_PATH, STATX_INO, &found) == 0 &&
         S_ISREG(found.stx_mode) && found.stx_ino == file.inode &&
         found.stx_dev_major == file.major && found.stx_dev_minor == file.minor;
}

// A writer that opens the file in this moment waits for the close, and has us sent a signal.
// SIGIO, the usual one, would be fatal.
[[clang::disable_sanitizer_instrumentation]] long try_a_read_lease(const void* argument) {
  const Question& file = *static_cast<const Question*>(argument);
  if (!is_at(AT_FDCWD, file.path, file)) return static_cast<long>(kUnknown);
  const long opened =
      syscall(SYS_openat, AT_FDCWD, file.path, O_RDONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC);
  if (opened < 0) return static_cast<long>(kUnknown);
  auto writers = kUnknown;
  if (is_at(opened, "", file) && syscall(SYS_fcntl, opened, F_SETSIG, SIGURG) == 0) {
    const bool leased = syscall(SYS_fcntl, opened, F_SETLEASE, F_RDLCK) == 0;
    writers = leased ? kNone : errno == EAGAIN ? kSome : kUnknown;
  }
  syscall(SYS_close, opened);
  return static_cast<long>(writers);
}

}  // namespace

// The notes keep the path, so it is no longer than a name.
CountedFile CountedFile::at(const Location& location) {
  static const std::set<std::string> kKinds{"btrfs", "ext4", "fuse", "ocfs2", "tmpfs", "xfs"};
  const std::string& kind = location.mount.kind;
  if (!kKinds.contains(kind.substr(0, kind.find('.'))) || location.file.size() > kMaxLeaseNameBytes)
    return {};
  return {location.file, location.file_system, location.inode};
}

CountedFile::Writers CountedFile::writers() const {
  const Question file{path.c_str(), major(file_system), minor(file_system), inode};
  const long answer = run_by_deputy(try_a_read_lease, &file);
  return answer < 0 ? kUnknown : static_cast<Writers>(answer);
}

// Linux mounts a block device only once, however often it is asked to.
bool CountedFile::has_one_count() const { return major(file_system) != 0; }

}  // namespace tenure
