#pragma once

#include <charconv>
#include <optional>
#include <string>
#include <string_view>

namespace tenure {

// /proc writes a blank as \040, and a backslash as \134.
inline std::string unescaped(std::string point) {
  for (size_t at = 0; (at = point.find('\\', at)) != std::string::npos && at + 3 < point.size();) {
    unsigned char byte = 0;
    std::from_chars(&point[at + 1], &point[at + 4], byte, 8);
    point.replace(at++, 4, 1, static_cast<char>(byte));
  }
  return point;
}

// As in a URL. Unset if a percent sign lacks its two digits.
inline std::optional<std::string> percent_decoded(std::string_view text) {
  for (std::string plain;;) {
    const size_t percent = text.find('%');
    plain += text.substr(0, percent);
    if (percent == std::string_view::npos) return plain;
    const std::string_view digits = text.substr(percent + 1, 2);
    unsigned char byte = 0;
    if (digits.size() < 2 ||
        std::from_chars(digits.begin(), digits.end(), byte, 16).ptr != digits.end())
      return std::nullopt;
    plain += static_cast<char>(byte);
    text.remove_prefix(percent + 3);
  }
}

}  // namespace tenure
