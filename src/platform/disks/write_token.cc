#include "platform/disks/write_token.h"

#include <fcntl.h>

#include <cstring>

namespace tenure {
namespace {

// What a locked byte says of the token's writes to one place.
enum class Claim : uint8_t { kAny, kAnywhere, kToCopy, kToDevice };

// Two values that share a byte only make a daemon wait for writes that it need not.
struct flock lock_of(size_t place, short kind, Claim claim, uint64_t value = 0) {
  const uint64_t byte =
      (value % (uint64_t{1} << 40)) << 16 | static_cast<uint64_t>(claim) << 8 | place;
  return {.l_type = kind, .l_whence = SEEK_SET, .l_start = static_cast<off_t>(byte), .l_len = 1};
}

bool set(int file, struct flock lock) { return fcntl(file, F_OFD_SETLK, &lock) == 0; }

bool is_taken(int file, struct flock lock) {
  return fcntl(file, F_OFD_GETLK, &lock) != 0 || lock.l_type != F_UNLCK;
}

}  // namespace

// A dup would share its locks with the original, so the file is opened anew.
Result<std::shared_ptr<const WriteToken>> WriteToken::make(int inherited_file, size_t place) {
  const std::string path = fmt::format("/proc/self/fd/{}", inherited_file);
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || !set(file.get(), lock_of(place, F_RDLCK, Claim::kAny)) ||
      !set(file.get(), lock_of(place, F_RDLCK, Claim::kAnywhere)))
    return failure("cannot lock {}: {}", path, std::strerror(errno));
  return std::make_shared<const WriteToken>(std::move(file), place);
}

bool WriteToken::has_orphans() const {
  return is_taken(fd(), lock_of(place_, F_WRLCK, Claim::kAny));
}

void WriteToken::aim(uint32_t copy, uint64_t device) const {
  copy_ = copy;
  device_ = device;
  const bool named = set(fd(), lock_of(place_, F_RDLCK, Claim::kToCopy, copy_)) &&
                     set(fd(), lock_of(place_, F_RDLCK, Claim::kToDevice, device_));
  set(fd(), lock_of(place_, named ? F_UNLCK : F_RDLCK, Claim::kAnywhere));
}

bool WriteToken::has_orphans_here() const {
  return is_taken(fd(), lock_of(place_, F_WRLCK, Claim::kAnywhere)) ||
         is_taken(fd(), lock_of(place_, F_WRLCK, Claim::kToCopy, copy_)) ||
         is_taken(fd(), lock_of(place_, F_WRLCK, Claim::kToDevice, device_));
}

}  // namespace tenure
