#include "daemon/holders/procfs.h"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <ctime>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace tenure::procfs {

uint64_t ticks_since_boot() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  const uint64_t per_second = sysconf(_SC_CLK_TCK);
  return now.tv_sec * per_second + now.tv_nsec * per_second / 1'000'000'000;
}

std::optional<uint64_t> started(pid_t pid) {
  constexpr int kFieldsAfterName = 19;
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), text, '\0');
  // The name may hold anything, and ends at the last bracket.
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  std::string skipped;
  for (int field = 0; field < kFieldsAfterName; ++field) fields >> skipped;
  uint64_t ticks = 0;
  return fields >> ticks ? std::optional(ticks) : std::nullopt;
}

std::optional<uid_t> effective_user(pid_t pid) {
  struct stat folder{};
  if (stat(fmt::format("/proc/{}", pid).c_str(), &folder) != 0) return std::nullopt;
  return folder.st_uid;
}

std::optional<std::set<pid_t>> children(pid_t pid) {
  constexpr size_t kMostThreads = 256;
  constexpr size_t kMostChildren = 4096;
  std::set<pid_t> found;
  size_t threads = 0;
  std::error_code error;
  for (std::filesystem::directory_iterator thread(fmt::format("/proc/{}/task", pid), error), end;
       thread != end; thread.increment(error)) {
    if (++threads > kMostThreads) return std::nullopt;
    std::ifstream list(thread->path() / "children");
    for (pid_t child = 0; list >> child;) {
      if (found.size() == kMostChildren) return std::nullopt;
      found.insert(child);
    }
  }
  return found;
}

}  // namespace tenure::procfs
