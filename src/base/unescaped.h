#pragma once

#include <charconv>
#include <string>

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

}  // namespace tenure
