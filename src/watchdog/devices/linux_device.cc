#include "watchdog/devices/linux_device.h"

#include <fcntl.h>
#include <linux/watchdog.h>
#include <sys/ioctl.h>

#include <cstring>

#include "watchdog/devices/drivers.h"
#include "watchdog/devices/parking.h"

namespace tenure {
namespace {

std::string_view remedy_for_open(int error) {
  if (error == EBUSY) return ". Stop the program that has it open";
  if (error == EACCES || error == EPERM) return ". Run tenure-watchdog as root";
  if (error == EIO) return ". Let the watchdog reset the host, in the firmware's settings";
  return "";
}

}  // namespace

// Not in the folder of the sockets, which may be deleted or named otherwise.
Result<> LinuxDevice::lock() {
  return inspect().and_then([&](const DeviceFacts& facts) {
    facts_ = facts;
    return lock_.take(
        fmt::format("/run/tenure-watchdog-{}.lock", facts.folder.filename().string()));
  });
}

Result<bool> LinuxDevice::running() {
  Result<bool> running = lock()
                             .and_then([&] { return check_not_inert(facts_, allow_softdog_); })
                             .and_then([&] { return check_never_stopped(facts_); })
                             .and_then([&] { return read_state_file(facts_.folder / "state"); });
  if (running != true || Parking::is_parked(facts_)) return running;
  return check_no_other_user().map([] { return true; });
}

// Any user can seem to have it open, so this only words a refusal that is certain already.
Result<> LinuxDevice::check_no_other_user() const {
  const std::optional<DeviceUser> user = find_device_user(path_);
  if (!user) return {};
  return failure("the watchdog device {} is busy: {} (process {}) has it open. {}", path_,
                 user->name, user->pid, user->remedy());
}

Result<bool> LinuxDevice::check_set_up() const {
  return inspect()
      .and_then([](const DeviceFacts& facts) { return check_never_stopped(facts); })
      .map([] { return true; });
}

Result<Seconds> LinuxDevice::open() {
  device_.reset(::open(path_.c_str(), O_WRONLY | O_CLOEXEC));
  if (!device_) {
    const bool busy = errno == EBUSY;
    const auto refusal = cannot("open", remedy_for_open(errno));
    const Result<> alone = busy ? check_no_other_user() : Result<>();
    return alone ? refusal : tl::make_unexpected(alone.error());
  }
  return check_driver().or_else([&](const std::string&) { std::ignore = stop(); });
}

Result<Seconds> LinuxDevice::set_timeout(Seconds timeout) {
  int seconds = static_cast<int>(timeout.count());
  if (ioctl(device_.get(), WDIOC_SETTIMEOUT, &seconds) != 0) return cannot("set the timeout of");
  return Seconds(seconds);
}

// Unlike WDIOC_KEEPALIVE, a write works with every driver.
Result<> LinuxDevice::ping() {
  if (write(device_.get(), "", 1) != 1) return cannot("feed");
  return {};
}

Result<> LinuxDevice::stop() {
  if (const FileDescriptor closing = std::move(device_); write(closing.get(), "V", 1) != 1) {
    return cannot("disarm");
  }
  return inspect().and_then([&](const DeviceFacts& facts) -> Result<> {
    if (facts.running) return failure("the watchdog device {} did not stop", path_);
    return {};
  });
}

Duration LinuxDevice::resets_within(Seconds timeout) const { return allowance(facts_, timeout); }

// Returns the timeout.
Result<Seconds> LinuxDevice::check_driver() {
  watchdog_info info{};
  if (ioctl(device_.get(), WDIOC_GETSUPPORT, &info) != 0) return cannot("identify");
  if ((info.options & WDIOF_ALARMONLY) != 0)
    return failure("{} only raises an alarm, and never resets the host. Use another device", path_);
  if ((info.options & WDIOF_MAGICCLOSE) == 0 && !facts_.nowayout) {
    return failure(
        "{} has no magic close, so a crash would disarm it. Load its driver with nowayout=1, or "
        "use another device",
        path_);
  }
  int seconds = 0;
  if (ioctl(device_.get(), WDIOC_GETTIMEOUT, &seconds) != 0) {
    return cannot("read the timeout of", ". Use another device");
  }
  return Seconds(seconds);
}

tl::unexpected<std::string> LinuxDevice::cannot(std::string_view action,
                                                std::string_view remedy) const {
  return failure("cannot {} the watchdog device {}: {}{}", action, path_, std::strerror(errno),
                 remedy);
}

}  // namespace tenure
