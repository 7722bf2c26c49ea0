#include "watchdog/devices/state_file.h"

#include <fcntl.h>
#include <sys/file.h>

#include <array>
#include <cstring>

namespace tenure {

Result<bool> StateFile::running(const std::string& path) {
  file_.reset();
  file_.reset(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file_) {
    return failure("the watchdog device is missing, or does not show its state: {}: {}", path,
                   std::strerror(errno));
  }
  if (flock(file_.get(), LOCK_EX | LOCK_NB) != 0) {
    return failure("the watchdog device is busy: another tenure-watchdog uses it");
  }
  std::array<char, 16> bytes{};
  const ssize_t count = read(file_.get(), bytes.data(), bytes.size());
  const std::string_view state(bytes.data(), count > 0 ? count : 0);
  if (state.starts_with("active")) return true;
  if (state.starts_with("inactive")) return false;
  return failure("{} is not the state of a watchdog device", path);
}

}  // namespace tenure
