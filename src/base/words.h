#pragma once

#include <fmt/core.h>

#include <string>
#include <string_view>

namespace tenure {

// "1 disk" or "3 disks".
inline std::string counted(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

// At most that many bytes of UTF-8, with no character cut in two.
inline std::string_view cut_to(std::string_view text, size_t bytes) {
  while (bytes > 0 && bytes < text.size() && (text[bytes] & 0xc0) == 0x80) --bytes;
  return text.substr(0, bytes);
}

}  // namespace tenure
