// When a guest stops, or its start is refused, libvirtd removes whatever lies at the path of each
// socket that a character device would listen on. That may be an image in use.

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "libvirt/preload/calls.h"

namespace tenure::libvirt {
namespace {

thread_local bool visits_devices = false;

}  // namespace
}  // namespace tenure::libvirt

using namespace tenure::libvirt;

// NOLINTBEGIN(readability-*): they are libvirt's and the C library's.
extern "C" {

// This is private to libvirt.
int virDomainChrDefForeach(void* definition, bool stops_at_errors, void* visit, void* data) {
  const bool before = std::exchange(visits_devices, true);
  const int result = call(__func__, definition, stops_at_errors, visit, data);
  visits_devices = before;
  return result;
}

int unlink(const char* path) noexcept {
  struct stat file{};
  if (!visits_devices || stat(path, &file) != 0 || S_ISSOCK(file.st_mode))
    return unlinkat(AT_FDCWD, path, 0);
  errno = ENOTSOCK;
  return -1;
}
}
// NOLINTEND(readability-*)
