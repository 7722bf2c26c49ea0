#include "watchdog/devices/device_facts.h"

#include <linux/major.h>
#include <linux/watchdog.h>
#include <sys/klog.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cstring>

#include "platform/small_files.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

long number_in(const fs::path& file) { return std::strtol(first_line(file).c_str(), nullptr, 0); }

std::string advice_on_devices(const fs::path& root) {
  std::string found;
  for (const fs::path& device : entries_of(root / "sys/class/watchdog")) {
    found += fmt::format("{}/dev/{} ({})", found.empty() ? "" : ", ", device.filename().string(),
                         first_line(device / "identity"));
  }
  if (!found.empty()) return "Set watchdog.device in tenure.toml to one of: " + found;
  return "Turn on the watchdog in the firmware and load its driver, such as iTCO_wdt, sp5100_tco "
         "or wdat_wdt, or give a virtual machine an i6300esb device";
}

}  // namespace

Result<DeviceFacts> inspect_device(const std::string& path, const fs::path& root) {
  struct stat status{};
  if (stat(path.c_str(), &status) != 0) {
    const std::string why = std::strerror(errno);
    return failure("cannot find the watchdog device {}: {}. {}", path, why,
                   advice_on_devices(root));
  }
  if (S_ISCHR(status.st_mode) && status.st_rdev == makedev(MISC_MAJOR, 130)) {
    return failure("{} does not show whether it is running. {}", path, advice_on_devices(root));
  }
  const fs::path folder =
      root / fmt::format("sys/dev/char/{}:{}", major(status.st_rdev), minor(status.st_rdev));
  std::error_code ignored;
  if (!S_ISCHR(status.st_mode) ||
      fs::read_symlink(folder / "subsystem", ignored).filename() != "watchdog") {
    return failure("{} is not a watchdog device. {}", path, advice_on_devices(root));
  }
  const std::string state = first_line(folder / "state");
  if (state.empty()) {
    return failure(
        "{} does not show whether it is running. Use a kernel with CONFIG_WATCHDOG_SYSFS", path);
  }
  return DeviceFacts{.folder = folder,
                     .identity = first_line(folder / "identity"),
                     .timeout = Seconds(number_in(folder / "timeout")),
                     .running = state != "inactive",
                     .nowayout = number_in(folder / "nowayout") != 0,
                     .caused_last_boot = (number_in(folder / "bootstatus") & WDIOF_CARDRESET) != 0,
                     .alarm_only = (number_in(folder / "options") & WDIOF_ALARMONLY) != 0};
}

std::string read_kernel_log() {
  constexpr int kReadAll = 3;
  constexpr int kBufferSize = 10;
  // Text takes more room than the kernel's records.
  std::string log(2 * static_cast<size_t>(std::max(klogctl(kBufferSize, nullptr, 0), 0)), '\0');
  log.resize(std::max(klogctl(kReadAll, log.data(), static_cast<int>(log.size())), 0));
  return log;
}

std::string DeviceUser::remedy() const {
  if (pid == 1) {
    return "Set RuntimeWatchdogSec=off in /etc/systemd/system.conf, and run: systemctl "
           "daemon-reexec";
  }
  return fmt::format("Stop and disable {}, or give Tenure another device", name);
}

// Links are compared as text, because following one can wait for ever on a dead mount.
std::optional<DeviceUser> find_device_user(const std::string& path, const fs::path& root) {
  std::error_code ignored;
  const fs::path device = fs::weakly_canonical(path, ignored);
  const fs::path alias = device == "/dev/watchdog0" ? "/dev/watchdog" : device;
  for (const fs::path& process : entries_of(root / "proc")) {
    const auto pid = static_cast<pid_t>(std::strtol(process.filename().c_str(), nullptr, 10));
    if (pid == 0 || pid == getpid()) continue;
    for (const fs::path& descriptor : entries_of(process / "fd")) {
      const fs::path target = fs::read_symlink(descriptor, ignored);
      if (target.empty() || (target != device && target != alias)) continue;
      // One that only names the device, as any user's O_PATH does, lets nobody feed it.
      if ((symlink_status(descriptor, ignored).permissions() & fs::perms::owner_all) ==
          fs::perms::none)
        continue;
      return DeviceUser{pid, first_line(process / "comm")};
    }
  }
  return std::nullopt;
}

}  // namespace tenure
