#pragma once

#include <sys/types.h>

#include <charconv>
#include <filesystem>
#include <map>
#include <string>

#include "platform/small_files.h"

namespace tenure::libvirt {

// The processes that the system's libvirtd has started for its guests, by their files' stems. Some
// may have ended. Its /run is under `root`.
inline std::map<std::string, pid_t> read_pid_files(const std::filesystem::path& root) {
  std::map<std::string, pid_t> found;
  for (const std::filesystem::path& file : entries_of(root / "run/libvirt/qemu")) {
    if (file.extension() != ".pid") continue;
    const std::string number = first_line(file);
    pid_t pid = 0;
    std::from_chars(number.data(), number.data() + number.size(), pid);
    if (pid > 0) found[file.stem()] = pid;
  }
  return found;
}

}  // namespace tenure::libvirt
