#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace tenure {

// All that another daemon needs to find a holder and its descendants, in the same boot.
struct HolderId {
  pid_t pid = 0;
  // A time at which it had that number, in clock ticks since boot.
  uint64_t seen = 0;
  uid_t uid = 0;
  // Both 0 if it bore no mark.
  uint64_t mark_low = 0;
  uint64_t mark_high = 0;

  bool operator==(const HolderId&) const = default;

  // Five numbers, with a space between each two.
  std::string to_string() const;
  static std::optional<HolderId> parse(std::string_view text);
};

}  // namespace tenure
