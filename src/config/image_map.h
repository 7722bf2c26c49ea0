#pragma once

#include <map>
#include <optional>
#include <string>

#include "base/result.h"
#include "protocol/types.h"

namespace tenure {

// The operator's word on images: which disks' arrays have them, and what they are called.
struct ImageMap {
  static constexpr std::string_view kLocal = "local";  // No other host can reach it.

  // All the disks of every pattern that matches the lease's name or the image's path, so that the
  // order does not matter. Unset if none does.
  std::optional<DiskSet> find(const std::string& lease, const std::string& path) const;

  static bool covers(const std::string& pattern, const std::string& text);
  // Fails for one that would not match what its writer meant. The reason can follow "which".
  static Result<> check_pattern(const std::string& pattern);

  // Fails if it names a disk that a cluster of that many lacks.
  Result<> check(size_t disks) const {
    for (const auto& [pattern, named] : patterns) {
      if ((named >> disks).none()) continue;
      return failure(R"(image_disks has a disk for "{}" that is not among 0 to {})", pattern,
                     disks - 1);
    }
    return {};
  }

  bool operator==(const ImageMap&) const = default;

  std::map<std::string, DiskSet> patterns;  // As a shell's, but * also matches a slash.
  // For storage that shows no identity: by the path of a drive, a file or a folder, the name that
  // every host gives it, or kLocal.
  std::map<std::string, std::string> names;
};

}  // namespace tenure
