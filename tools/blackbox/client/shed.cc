#include "blackbox/client/shed.h"

#include <sys/resource.h>
#include <unistd.h>

#include <chrono>
#include <fstream>
#include <string>
#include <thread>

namespace blackbox {

std::optional<std::filesystem::path> await_own_cgroup(const std::string& hierarchy) {
  const std::string own = "/tenure-" + std::to_string(getpid()) + "-";
  for (int tries = 0; !hierarchy.empty() && tries < 500; ++tries) {
    std::ifstream cgroups("/proc/self/cgroup");
    for (std::string line; std::getline(cgroups, line);) {
      if (line.starts_with("0::") && line.find(own) != std::string::npos) {
        return hierarchy + line.substr(3);
      }
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return std::nullopt;
}

bool leave_cgroup(const std::filesystem::path& cgroup) {
  std::ofstream parent(cgroup.parent_path() / "cgroup.procs");
  return (parent << getpid() << std::flush).good();
}

bool shed_mark() {
  const rlimit none{};
  return setrlimit(RLIMIT_LOCKS, &none) == 0;
}

}  // namespace blackbox
