#include "platform/disks/head_starts.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "platform/clock.h"
#include "platform/file_descriptor.h"

namespace tenure {
namespace {

namespace fs = std::filesystem;

// Any user can format disks, and before the daemon's own folders exist.
constexpr const char* kFolder = "/dev/shm";
constexpr const char* kPrefix = "tenure-head-start-";
constexpr auto kUnusedAfter = 1h;

std::string path_of(ClusterId cluster) {
  return fmt::format("{}/{}{:016x}", kFolder, kPrefix, cluster);
}

void remove_unused() {
  std::error_code ignored;
  for (const fs::directory_entry& file : fs::directory_iterator(kFolder, ignored)) {
    if (file.path().filename().string().starts_with(kPrefix) &&
        file.last_write_time(ignored) < fs::file_time_type::clock::now() - kUnusedAfter)
      fs::remove(file, ignored);
  }
}

}  // namespace

void give_head_start(ClusterId cluster) {
  remove_unused();
  const Time now = host_now();
  const FileDescriptor file(
      open(path_of(cluster).c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (file) std::ignore = write(file.get(), &now, sizeof now);
}

// Another user's file could be forged. Of the daemons that read a true one, only one can unlink it.
std::optional<Duration> take_head_start(ClusterId cluster) {
  const std::string path = path_of(cluster);
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
  struct stat facts{};
  Time given;
  if (!file || fstat(file.get(), &facts) != 0 || facts.st_uid != geteuid() || facts.st_nlink != 1 ||
      read(file.get(), &given, sizeof given) != sizeof given || given > host_now() ||
      unlink(path.c_str()) != 0)
    return std::nullopt;
  return host_now() - given;
}

}  // namespace tenure
