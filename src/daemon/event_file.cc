#include "daemon/event_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <tuple>

#include "platform/clock.h"

namespace tenure {

Result<> EventFile::open(const std::string& path) {
  file_.reset(::open(path.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_NONBLOCK | O_CLOEXEC, 0644));
  if (!file_) return failure("cannot open {}: {}", path, std::strerror(errno));
  return {};
}

void EventFile::note_listening() {
  is_listening_ = true;
  write("listening");
  for (const auto& [event, host_id] : std::exchange(held_, {})) write(event, host_id);
}

void EventFile::write(std::string_view event, std::optional<HostId> host_id) const {
  if (!file_) return;
  if (!is_listening_) return void(held_.emplace_back(event, host_id));
  const Duration now = read_clock(CLOCK_MONOTONIC);
  const std::string line =
      fmt::format("{{\"ev\":\"{}\",\"t\":{}.{:06}{}}}\n", event, now / 1s, now % 1s / 1us,
                  host_id ? fmt::format(",\"host_id\":{}", *host_id) : "");
  std::ignore = ::write(file_.get(), line.data(), line.size());
}

}  // namespace tenure
