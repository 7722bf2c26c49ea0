#pragma once

#include <fmt/core.h>
#include <sys/types.h>

#include <fstream>
#include <sstream>
#include <string>

namespace tenure {

// 0 if it has gone.
inline pid_t parent_of(pid_t pid) {
  constexpr std::string_view kLabel = "PPid:";
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  pid_t parent = 0;
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kLabel)) std::istringstream(line.substr(kLabel.size())) >> parent;
  }
  return parent;
}

}  // namespace tenure
