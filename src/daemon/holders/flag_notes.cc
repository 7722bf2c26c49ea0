#include "daemon/holders/flag_notes.h"

#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cstring>
#include <sstream>

#include "daemon/holders/device_calls.h"
#include "images/read_only.h"
#include "platform/small_files.h"

namespace tenure::flag_notes {
namespace {

constexpr const char* kFolder = "/run/tenure-flags";

std::string path_of(const BlockDevice& device) {
  return fmt::format("{}/{}:{}-{}", kFolder, major(device.number), minor(device.number),
                     device.serial);
}

std::string own_folder() { return fmt::format("/proc/{}", getpid()); }

}  // namespace

std::vector<BlockDevice> all() {
  std::vector<BlockDevice> devices;
  for (const std::filesystem::path& note : entries_of(kFolder)) {
    uint32_t high = 0;
    uint32_t low = 0;
    uint64_t serial = 0;
    if (char mark = 0; std::istringstream(note.filename()) >> high >> mark >> low >> mark >> serial)
      devices.push_back({makedev(high, low), serial});
  }
  return devices;
}

bool is_left_over(const BlockDevice& device) {
  std::error_code gone;
  const std::filesystem::path owner = std::filesystem::read_symlink(path_of(device), gone);
  return owner == own_folder() || read_symlink(owner / "exe", gone).empty() ||
         first_line(owner / "comm") != first_line("/proc/self/comm");
}

bool has(const BlockDevice& device) {
  struct stat note{};
  return lstat(path_of(device).c_str(), &note) == 0;
}

Result<> set(const std::vector<BlockDevice>& devices) {
  std::vector<BlockDevice> noted;
  mkdir(kFolder, 0755);
  for (const BlockDevice& device : devices) {
    if (is_read_only(device.number)) continue;
    forget({device});
    if (symlink(own_folder().c_str(), path_of(device).c_str()) != 0)
      return failure("cannot make {}: {}", path_of(device), std::strerror(errno));
    noted.push_back(device);
  }
  return change(noted, true);
}

Result<> clear(const std::vector<BlockDevice>& devices) {
  for (const BlockDevice& device : devices) {
    if (!has(device)) continue;
    if (is_read_only(device.number)) {
      if (Result<> cleared = change({device}, false); !cleared) return cleared;
    }
    forget({device});
  }
  return {};
}

void forget(const std::vector<BlockDevice>& devices) {
  for (const BlockDevice& device : devices) unlink(path_of(device).c_str());
}

Result<> change(const std::vector<BlockDevice>& devices, bool read_only) {
  int error = 0;
  const char* failed = "";
  std::vector<FlagChange> changes;
  std::vector<device_calls::Call> calls;
  changes.reserve(devices.size());
  for (const BlockDevice& device : devices) {
    const FlagChange& one = changes.emplace_back(device, read_only);
    const auto make = [&error, &failed, &one](const char* /*unused*/) {
      failed = one.path().c_str();
      return (error = one.make()) == 0;
    };
    calls.push_back({make, one.path()});
  }
  const auto never = [](const std::string&, Duration) { return false; };
  return device_calls::make_all(calls, never).and_then([&](bool changed) -> Result<> {
    if (changed) return {};
    return failure("cannot make {} {}: {}", failed, read_only ? "read-only" : "writable",
                   std::strerror(error));
  });
}

}  // namespace tenure::flag_notes
