#include "platform/disks/write_token.h"

#include <fcntl.h>

#include <cstring>

namespace tenure {
namespace {

struct flock lock_of(size_t place, short kind) {
  return {.l_type = kind, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(place), .l_len = 1};
}

}  // namespace

// A dup would share its locks with the original, so the file is opened anew.
Result<std::shared_ptr<const WriteToken>> WriteToken::make(int inherited_file, size_t place) {
  const std::string path = fmt::format("/proc/self/fd/{}", inherited_file);
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  const struct flock lock = lock_of(place, F_RDLCK);
  if (!file || fcntl(file.get(), F_OFD_SETLK, &lock) != 0)
    return failure("cannot lock {}: {}", path, std::strerror(errno));
  return std::make_shared<const WriteToken>(std::move(file), place);
}

bool WriteToken::has_orphans() const {
  struct flock lock = lock_of(place_, F_WRLCK);
  return fcntl(file_.get(), F_OFD_GETLK, &lock) != 0 || lock.l_type != F_UNLCK;
}

}  // namespace tenure
