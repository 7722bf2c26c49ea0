#include "daemon/event_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <ctime>
#include <tuple>

namespace tenure {

Result<> EventFile::open(const std::string& path) {
  file_.reset(::open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_NONBLOCK | O_CLOEXEC, 0644));
  if (!file_) return failure("cannot open {}: {}", path, std::strerror(errno));
  return {};
}

void EventFile::write(std::string_view event, std::optional<HostId> host_id) const {
  if (!file_) return;
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  const std::string line =
      fmt::format("{{\"ev\":\"{}\",\"t\":{}.{:06}{}}}\n", event, now.tv_sec, now.tv_nsec / 1000,
                  host_id ? fmt::format(",\"host_id\":{}", *host_id) : "");
  std::ignore = ::write(file_.get(), line.data(), line.size());
}

}  // namespace tenure
