// The calls of the C library by which libvirtd and its programs can harm a file or a device. Each
// first gets a permit, or fails with EBUSY. Whatever else writes, such as ftruncate, fallocate,
// mmap or an ioctl, needs a descriptor from one of them.

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <optional>
#include <utility>

#include "libvirt/permit_request.h"
#include "libvirt/preload/calls.h"
#include "libvirt/preload/restores.h"

namespace tenure::libvirt {
namespace {

namespace fs = std::filesystem;
using namespace std::string_view_literals;

// libvirtd writes these all the time, and must do so while tenured is away. None is an image.
constexpr std::array kHousekeeping{"/etc/"sv,
                                   "/proc/"sv,
                                   "/run/libvirt/"sv,
                                   "/run/lock/"sv,
                                   "/run/xtables.lock"sv,
                                   "/sys/"sv,
                                   "/var/cache/"sv,
                                   "/var/lib/libvirt/qemu/checkpoint/"sv,
                                   "/var/lib/libvirt/qemu/domain-"sv,
                                   "/var/lib/libvirt/qemu/ram/"sv,
                                   "/var/lib/libvirt/qemu/save/"sv,
                                   "/var/lib/libvirt/qemu/snapshot/"sv,
                                   "/var/log/"sv};

thread_local bool harms_nothing = false;

// The full path, if it may be an image or become one. A link counts as what it leads to.
std::optional<std::string> watched(int folder, const char* path, bool with_folders = false) {
  if (path == nullptr || harms_nothing || !needs_permits()) return std::nullopt;
  struct stat file{};
  if (fstatat(folder, path, &file, 0) == 0 && !S_ISREG(file.st_mode) && !S_ISBLK(file.st_mode) &&
      !(with_folders && S_ISDIR(file.st_mode)))
    return std::nullopt;
  std::error_code unseen;
  fs::path full = path;
  if (full.is_relative()) {
    const std::string link = folder == AT_FDCWD ? "cwd" : "fd/" + std::to_string(folder);
    full = fs::read_symlink("/proc/self/" + link, unseen) / full;
  }
  std::string real = fs::weakly_canonical(full, unseen);
  if (unseen) real = full;
  if (std::ranges::any_of(kHousekeeping, [&](auto start) { return real.starts_with(start); }))
    return std::nullopt;
  // An automatic lease goes by the path as it was given, but this one means nothing to others.
  const bool is_own = full.native().starts_with("/proc/") || full.native().starts_with("/dev/fd/");
  return is_own ? real : full.native();
}

// Returns what `act` does, unless a permit for that path is refused.
int with_permit(std::string_view kind, const std::optional<std::string>& path, const auto& act) {
  if (!path) return act();
  const Permit permit(kind, *path);
  if (permit.refusal().empty()) return act();
  work().refusal = kRefusal + permit.refusal();
  if (!is_libvirtd()) dprintf(STDERR_FILENO, "%s\n", work().refusal.c_str());
  errno = EBUSY;
  return -1;
}

bool writes(int flags) { return (flags & O_ACCMODE) != O_RDONLY || (flags & O_TRUNC) != 0; }

std::string_view kind_of_open() { return is_libvirtd() ? kOpen : kChange; }

int open_at(int folder, const char* path, int flags, mode_t mode) {
  const auto real = [&](int more) {
    return static_cast<int>(syscall(SYS_openat, folder, path, flags | more | O_LARGEFILE, mode));
  };
  const auto name = writes(flags) ? watched(folder, path) : std::nullopt;
  // Only this asks a file server whether the file is new. A stat may answer from the cache.
  if (name && (flags & O_CREAT) != 0) {
    const int made = real(O_EXCL);
    if (made >= 0) Permit(kMade, *name);
    if (made >= 0 || errno != EEXIST || (flags & O_EXCL) != 0) return made;
  }
  return with_permit(kind_of_open(), name, [&] { return real(0); });
}

mode_t mode_among(int flags, va_list rest) {
  return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;
}

FILE* open_stream(const char* function, const char* path, const char* mode, auto... old) {
  FILE* stream = nullptr;
  const bool only_reads = mode[0] == 'r' && std::strchr(mode, '+') == nullptr;
  with_permit(kind_of_open(), only_reads ? std::nullopt : watched(AT_FDCWD, path), [&] {
    stream = call<FILE*>(function, path, mode, old...);
    return 0;
  });
  return stream;
}

int unlink_at(int folder, const char* path, int flags) {
  return with_permit(kChange, watched(folder, path),
                     [&] { return static_cast<int>(syscall(SYS_unlinkat, folder, path, flags)); });
}

// An image that is moved is lost to its guest's next start, and gets another identity.
int rename_at(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) {
  return with_permit(kChange, watched(from_folder, from, true), [&] {
    return with_permit(kChange, watched(to_folder, to, true), [&] {
      return static_cast<int>(syscall(SYS_renameat2, from_folder, from, to_folder, to, flags));
    });
  });
}

Word harmlessly(const char* function, auto... arguments) {
  const bool before = std::exchange(harms_nothing, true);
  const Word result = call<Word>(function, arguments...);
  harms_nothing = before;
  return result;
}

// NOLINTBEGIN(readability-identifier-naming,google-runtime-int): they are private to libvirt.
namespace typed {

// Where a server squashes root, a child opens the file and sends the descriptor back. Nothing shows
// who has one that is on its way, so this permit covers that time.
int virFileOpenAs(const char* path, int flags, mode_t mode, uid_t user, gid_t group, unsigned how) {
  const bool may_harm = writes(flags) && ((flags & O_CREAT) == 0 || access(path, F_OK) == 0);
  int result = -EBUSY;
  with_permit(kOpen, may_harm ? watched(AT_FDCWD, path) : std::nullopt,
              [&] { return result = call("virFileOpenAs", path, flags, mode, user, group, how); });
  if (result >= 0 && !writes(flags)) remember_if_save(path, result);
  return result;
}

// After a refused start, libvirtd tries to remove the TPM's state. That refusal must not take the
// place of the start's.
int virFileDeleteTree(const char* folder) {
  void* earlier = nullptr;
  call<void>("virErrorPreserveLast", &earlier);
  const int result = call(__func__, folder);
  call<void>("virErrorRestore", &earlier);
  return result;
}

}  // namespace typed
// NOLINTEND(readability-identifier-naming,google-runtime-int)

}  // namespace
}  // namespace tenure::libvirt

using namespace tenure::libvirt;

// NOLINTBEGIN(readability-identifier-naming)
ONLY_WHERE_QUALIFIED(virFileOpenAs)
ONLY_WHERE_QUALIFIED(virFileDeleteTree)
// NOLINTEND(readability-identifier-naming)

// The C library's headers declare these in several ways, so each gets its name only in the linker.
#define STANDS_FOR(symbol) asm(#symbol)
#define ALSO(function, symbol, same) \
  [[gnu::alias(#same)]] decltype(function) also_##symbol STANDS_FOR(symbol)

// NOLINTBEGIN(cert-dcl50-cpp,readability-identifier-naming): they are the C library's and
// libvirt's.
extern "C" {

int guarded_open(const char* path, int flags, ...) STANDS_FOR(open);
int guarded_open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = mode_among(flags, rest);
  va_end(rest);
  return open_at(AT_FDCWD, path, flags, mode);
}
ALSO(guarded_open, open64, open);
ALSO(guarded_open, __open_2, open);
ALSO(guarded_open, __open64_2, open);

int guarded_openat(int folder, const char* path, int flags, ...) STANDS_FOR(openat);
int guarded_openat(int folder, const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = mode_among(flags, rest);
  va_end(rest);
  return open_at(folder, path, flags, mode);
}
ALSO(guarded_openat, openat64, openat);
ALSO(guarded_openat, __openat_2, openat);
ALSO(guarded_openat, __openat64_2, openat);

int guarded_creat(const char* path, mode_t mode) STANDS_FOR(creat);
int guarded_creat(const char* path, mode_t mode) {
  return open_at(AT_FDCWD, path, O_WRONLY | O_CREAT | O_TRUNC, mode);
}
ALSO(guarded_creat, creat64, creat);

FILE* guarded_fopen(const char* path, const char* mode) STANDS_FOR(fopen);
FILE* guarded_fopen(const char* path, const char* mode) {
  return open_stream("fopen64", path, mode);
}
ALSO(guarded_fopen, fopen64, fopen);

FILE* guarded_freopen(const char* path, const char* mode, FILE* old) STANDS_FOR(freopen);
FILE* guarded_freopen(const char* path, const char* mode, FILE* old) {
  return open_stream("freopen64", path, mode, old);
}
ALSO(guarded_freopen, freopen64, freopen);

int guarded_truncate(const char* path, off64_t size) STANDS_FOR(truncate);
int guarded_truncate(const char* path, off64_t size) {
  return with_permit(kChange, watched(AT_FDCWD, path),
                     [&] { return call("truncate64", path, size); });
}
ALSO(guarded_truncate, truncate64, truncate);

int guarded_unlink(const char* path) STANDS_FOR(unlink);
int guarded_unlink(const char* path) { return unlink_at(AT_FDCWD, path, 0); }

int guarded_unlinkat(int folder, const char* path, int flags) STANDS_FOR(unlinkat);
int guarded_unlinkat(int folder, const char* path, int flags) {
  return unlink_at(folder, path, flags);
}

int guarded_remove(const char* path) STANDS_FOR(remove);
int guarded_remove(const char* path) {
  return with_permit(kChange, watched(AT_FDCWD, path), [&] { return call("remove", path); });
}

int guarded_rename(const char* from, const char* to) STANDS_FOR(rename);
int guarded_rename(const char* from, const char* to) {
  return rename_at(AT_FDCWD, from, AT_FDCWD, to, 0);
}

int guarded_renameat(int from_folder, const char* from, int to_folder, const char* to)
    STANDS_FOR(renameat);
int guarded_renameat(int from_folder, const char* from, int to_folder, const char* to) {
  return rename_at(from_folder, from, to_folder, to, 0);
}

int guarded_renameat2(int from_folder, const char* from, int to_folder, const char* to,
                      unsigned flags) STANDS_FOR(renameat2);
int guarded_renameat2(int from_folder, const char* from, int to_folder, const char* to,
                      unsigned flags) {
  return rename_at(from_folder, from, to_folder, to, flags);
}

// libvirt words its errors with this, so the client learns the true reason.
const char* g_strerror(int error) {
  const bool is_ours = error == EBUSY && !work().refusal.empty();
  return is_ours ? work().refusal.c_str() : call<const char*>(__func__, error);
}

// The rest are private to libvirt.

// It opens each of a guest's images for writing, but only to lock it while it changes its owner.
Word virSecurityManagerTransactionCommit(ANY_ARGUMENTS) {
  return harmlessly(__func__, THE_SAME_ARGUMENTS);
}

// So does this, as it moves or drops its note of an image's first owner, as at each guest's end.
Word virSecurityManagerMoveImageMetadata(ANY_ARGUMENTS) {
  return harmlessly(__func__, THE_SAME_ARGUMENTS);
}

// It adds and removes the nodes in a guest's own /dev.
Word virProcessRunInMountNamespace(ANY_ARGUMENTS) {
  return harmlessly(__func__, THE_SAME_ARGUMENTS);
}
}
// NOLINTEND(cert-dcl50-cpp,readability-identifier-naming)
