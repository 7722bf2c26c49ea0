#include "watchdog/linux_device.h"

#include <fcntl.h>
#include <linux/major.h>
#include <linux/watchdog.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cstring>
#include <fstream>

namespace tenure {

Result<bool> LinuxDevice::running() {
  return sysfs_folder().and_then([&](const std::string& folder) -> Result<bool> {
    if (std::ifstream(folder + "/nowayout").get() == '1') {
      return failure("{} cannot be disarmed: load its driver with nowayout=0", path_);
    }
    return state_.running(folder + "/state");
  });
}

Result<Seconds> LinuxDevice::open() {
  device_.reset(::open(path_.c_str(), O_WRONLY | O_CLOEXEC));
  if (!device_) return cannot("open");
  return check_driver().or_else([&](const std::string&) { std::ignore = stop(); });
}

Result<Seconds> LinuxDevice::set_timeout(Seconds timeout) {
  int seconds = static_cast<int>(timeout.count());
  if (ioctl(device_.get(), WDIOC_SETTIMEOUT, &seconds) != 0) return cannot("set the timeout of");
  return Seconds(seconds);
}

Result<> LinuxDevice::ping() {
  if (ioctl(device_.get(), WDIOC_KEEPALIVE, 0) != 0) return cannot("feed");
  return {};
}

Result<> LinuxDevice::stop() {
  const FileDescriptor closing = std::move(device_);
  if (write(closing.get(), "V", 1) != 1) return cannot("disarm");
  return {};
}

Result<std::string> LinuxDevice::sysfs_folder() const {
  struct stat status{};
  if (stat(path_.c_str(), &status) != 0) return cannot("find");
  if (!S_ISCHR(status.st_mode)) return failure("{} is not a watchdog device", path_);
  if (major(status.st_rdev) == MISC_MAJOR) {
    return failure("{} does not show its state: name a numbered device, such as /dev/watchdog0",
                   path_);
  }
  return fmt::format("/sys/dev/char/{}:{}", major(status.st_rdev), minor(status.st_rdev));
}

// Returns the timeout.
Result<Seconds> LinuxDevice::check_driver() {
  watchdog_info info{};
  if (ioctl(device_.get(), WDIOC_GETSUPPORT, &info) != 0) return cannot("identify");
  if ((info.options & WDIOF_MAGICCLOSE) == 0) {
    return failure("{} has no magic close, so a crash would disarm it: use another device", path_);
  }
  int seconds = 0;
  if (ioctl(device_.get(), WDIOC_GETTIMEOUT, &seconds) != 0) return cannot("read the timeout of");
  return Seconds(seconds);
}

tl::unexpected<std::string> LinuxDevice::cannot(std::string_view action) const {
  return failure("cannot {} the watchdog device {}: {}", action, path_, std::strerror(errno));
}

}  // namespace tenure
