#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/result.h"
#include "platform/file_descriptor.h"
#include "protocol/types.h"

namespace tenure {

// Tells a supervisor what became of the daemon, in JSON lines. It drops them if no file is open,
// or if a pipe is full.
class EventFile {
 public:
  Result<> open(const std::string& path);
  // A supervisor may connect upon any event, so the others wait for this one.
  void note_listening();
  void write(std::string_view event, std::optional<HostId> host_id = {}) const;

 private:
  FileDescriptor file_;
  bool is_listening_ = false;
  mutable std::vector<std::pair<std::string, std::optional<HostId>>> held_;
};

}  // namespace tenure
