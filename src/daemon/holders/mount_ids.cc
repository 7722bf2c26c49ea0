#include "daemon/holders/mount_ids.h"

#include <fcntl.h>
#include <linux/nsfs.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <system_error>

#include "daemon/holders/bookmarks.h"
#include "platform/file_descriptor.h"

namespace tenure {
namespace {

// Debian 12's headers lack these.
constexpr int kStatmount = 457;
constexpr int kListmount = 458;
constexpr uint64_t kFromTheRoot = ~uint64_t{0};
constexpr uint64_t kAboutTheFileSystem = 1;
constexpr uint64_t kOwnNamespace = 0;
struct Request {
  uint32_t size = sizeof(Request);
  uint32_t spare = 0;
  uint64_t mount = 0;
  uint64_t detail = 0;
  uint64_t space = kOwnNamespace;
};
struct Answer {
  std::array<uint64_t, 2> head{};
  uint32_t high = 0;
  uint32_t low = 0;
  uint64_t magic = 0;
  uint32_t flags = 0;
  std::array<char, 476> rest{};
};
struct Namespace {
  uint32_t size = sizeof(Namespace);
  uint32_t mounts = 0;
  uint64_t id = 0;
};
constexpr std::array kNextAndPrevious{_IOR(NSIO, 11, Namespace), _IOR(NSIO, 12, Namespace)};

// The next few, oldest first.
std::vector<uint64_t> mounts_after(uint64_t last, uint64_t space) {
  const Request request{.mount = kFromTheRoot, .detail = last, .space = space};
  std::vector<uint64_t> mounts(256);
  const int64_t count = syscall(kListmount, &request, mounts.data(), mounts.size(), 0);
  if (count < 0 && errno != ENOSYS && errno != EPERM && errno != ENOENT)
    throw std::system_error(errno, std::generic_category(), "cannot list the mounts");
  mounts.resize(std::max<int64_t>(count, 0));
  return mounts;
}

void add_oldest(uint64_t space, FileSystems& found) {
  for (auto mounts = mounts_after(0, space); !mounts.empty();
       mounts = mounts_after(mounts.back(), space)) {
    for (const uint64_t mount : mounts) {
      const Request request{.mount = mount, .detail = kAboutTheFileSystem, .space = space};
      Answer answer;
      if (syscall(kStatmount, &request, &answer, sizeof answer, 0) != 0) continue;
      FileSystem& known = found[makedev(answer.high, answer.low)];
      if (known.oldest_mount == 0 || mount < known.oldest_mount)
        known = {.writable = (answer.flags & MS_RDONLY) == 0, .oldest_mount = mount};
    }
  }
}

FileSystems in_other_namespaces() {
  FileSystems found;
  for (const auto step : kNextAndPrevious) {
    FileDescriptor place(open("/proc/self/ns/mnt", O_RDONLY | O_CLOEXEC));
    for (Namespace next; (place = FileDescriptor(ioctl(place.get(), step, &next)));)
      add_oldest(next.id, found);
  }
  return found;
}

}  // namespace

void add_mount_ids(FileSystems& mounted) {
  std::optional<FileSystems> own;
  std::optional<FileSystems> others;
  for (auto& [device, file_system] : mounted) {
    if (file_system.serial != 0 && !file_system.unseen) continue;
    if (!own) add_oldest(kOwnNamespace, own.emplace());
    const bool is_elsewhere = file_system.unseen && !own->contains(device);
    if (is_elsewhere && !others) others = in_other_namespaces();
    const FileSystems& found = is_elsewhere ? *others : *own;
    const auto shown = found.find(device);
    if (shown == found.end()) continue;
    file_system.writable = shown->second.writable;
    file_system.unseen = false;
    if (file_system.serial == 0) file_system.oldest_mount = shown->second.oldest_mount;
  }
  add_bookmarks(mounted);
}

}  // namespace tenure
