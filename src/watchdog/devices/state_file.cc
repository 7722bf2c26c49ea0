#include "watchdog/devices/state_file.h"

#include <fcntl.h>
#include <sys/file.h>

#include <array>
#include <cstring>

namespace tenure {

Result<> FeederLock::take(const std::string& path) {
  file_.reset();
  file_.reset(open(path.c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file_) {
    return failure("cannot lock the watchdog device: {}: {}{}", path, std::strerror(errno),
                   errno == EACCES ? ". Run tenure-watchdog as root" : "");
  }
  if (flock(file_.get(), LOCK_EX | LOCK_NB) != 0)
    return failure("the watchdog device is busy: another tenure-watchdog uses it");
  return {};
}

Result<bool> read_state_file(const std::string& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) {
    return failure("the watchdog device is missing, or does not show its state: {}: {}", path,
                   std::strerror(errno));
  }
  std::array<char, 16> bytes{};
  const ssize_t count = read(file.get(), bytes.data(), bytes.size());
  const std::string_view state(bytes.data(), count > 0 ? count : 0);
  if (state.starts_with("active")) return true;
  if (state.starts_with("inactive")) return false;
  return failure("{} is not the state of a watchdog device", path);
}

}  // namespace tenure
