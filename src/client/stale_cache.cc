#include "client/stale_cache.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <string>

#include "platform/file_descriptor.h"

namespace tenure {

void drop_cache_of_device(std::string_view path) {
  const std::string name(path);
  struct stat node{};
  if (stat(name.c_str(), &node) != 0 || !S_ISBLK(node.st_mode)) return;
  const FileDescriptor device(open(name.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (device) posix_fadvise(device.get(), 0, 0, POSIX_FADV_DONTNEED);
}

}  // namespace tenure
