#include "daemon/holders/holder_id.h"

#include <fmt/core.h>

#include <sstream>

namespace tenure {

std::string HolderId::to_string() const {
  return fmt::format("{} {} {} {} {}", pid, seen, uid, mark_low, mark_high);
}

std::optional<HolderId> HolderId::parse(std::string_view text) {
  HolderId id;
  std::istringstream(std::string(text)) >> id.pid >> id.seen >> id.uid >> id.mark_low >>
      id.mark_high;
  if (id.pid <= 0 || id.to_string() != text) return std::nullopt;
  return id;
}

}  // namespace tenure
