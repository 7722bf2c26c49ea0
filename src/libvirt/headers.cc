#include "libvirt/headers.h"

#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstring>

#include "base/in_quotes.h"
#include "libvirt/programs.h"
#include "platform/file_descriptor.h"

namespace tenure::libvirt {
namespace {

// The header, its extensions and the backing file's name lie in the first cluster.
constexpr size_t kLargestCluster = 2 << 20;

// The error is an errno. This host's cache may be stale.
tl::expected<std::string, int> start_of(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!file) return tl::make_unexpected(errno);
  posix_fadvise(file.get(), 0, kLargestCluster, POSIX_FADV_DONTNEED);
  std::string start(kLargestCluster, '\0');
  for (size_t size = 0;;) {
    const ssize_t more = TEMP_FAILURE_RETRY(read(file.get(), &start[size], start.size() - size));
    if (more < 0) return tl::make_unexpected(errno);
    if (more == 0) return start.substr(0, size);
    size += more;
  }
}

// Only this thread changes its user. The owner may be unable to follow the path, as into /proc.
tl::expected<std::string, int> start_as_owner(const std::string& path) {
  const FileDescriptor found(open(path.c_str(), O_PATH | O_CLOEXEC));
  struct stat file{};
  if (!found || fstat(found.get(), &file) != 0) return tl::make_unexpected(errno);
  const gid_t group = setfsgid(file.st_gid);
  const uid_t user = setfsuid(file.st_uid);
  auto start = start_of(fmt::format("/proc/self/fd/{}", found.get()));
  setfsuid(user);
  setfsgid(group);
  return start;
}

Result<std::string> header_at(const std::string& url, const Settings& settings) {
  return output_of({settings.root / "usr/bin/qemu-img", "dd", "-f", "raw", "count=1",
                    fmt::format("bs={}", kLargestCluster), "if=" + url, "of=/proc/self/fd/1"});
}

}  // namespace

Result<std::string> header_of_file(const std::string& path) {
  auto start = start_of(path);
  if (!start && (start.error() == EACCES || start.error() == EPERM)) start = start_as_owner(path);
  if (!start && start.error() != ENOENT) return failure("{}", std::strerror(start.error()));
  return start.value_or("");
}

Result<std::string> header_of(const GuestStatus::Disk& disk, const Settings& settings) {
  if (!disk.detour.empty()) return failure("its source has the element <{}>", disk.detour);
  if (!disk.path.empty()) return header_of_file(disk.path);
  if (disk.url.empty()) return failure("only libvirtd knows where it is");
  Result<std::string> header = header_at(disk.url, settings);
  // By default qemu-nbd exits with its first client, and QEMU's error would not say why.
  if (header && disk.url.starts_with("nbd") && !header_at(disk.url, settings))
    return failure("its server took only one connection, as qemu-nbd does without --persistent");
  return header;
}

}  // namespace tenure::libvirt
