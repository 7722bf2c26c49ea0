#pragma once

// The daemon notes where each disk has moved to since `disks` was written, and every program on the
// host goes by that. So a change of disks needs no edit of tenure.toml.

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace tenure {

inline constexpr const char* kPackagedStateDir = "/var/lib/tenure";

class MovedDisks {
 public:
  using List = std::vector<std::string>;

  // One note lies beside the socket, where it is written at once. The other outlasts a boot.
  MovedDisks(const std::string& socket, const std::optional<std::string>& state_dir);

  // A move counts only while the list still has the address from which the disk moved.
  List apply_to(List listed) const;

  bool exist() const {
    std::error_code ignored;
    return exists(for_this_boot_, ignored) || exists(for_good_, ignored);
  }

  Result<> note_for_this_boot(const List& listed, const List& present) const;
  // It waits for the local disk.
  Result<> note_for_good(const List& listed, const List& present) const;

 private:
  std::filesystem::path for_this_boot_;
  std::filesystem::path for_good_;
};

}  // namespace tenure
