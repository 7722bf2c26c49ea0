#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "protocol/types.h"

namespace tenure {

// Tells a supervisor what became of the daemon, in JSON lines. It drops them if no file is open,
// or if a pipe is full.
class EventFile {
 public:
  EventFile() = default;
  EventFile(const EventFile&) = delete;
  ~EventFile();

  Result<> open(const std::string& path);
  void write(std::string_view event, std::optional<HostId> host_id = {}) const;

 private:
  int file_ = -1;
};

}  // namespace tenure
