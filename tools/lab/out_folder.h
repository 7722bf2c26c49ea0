#pragma once

#include <filesystem>
#include <functional>
#include <iosfwd>

#include "platform/file_descriptor.h"

namespace tenure::lab {

// The lab's files under the output folder, apart from the history and the report.
inline constexpr const char* kClusterFolder = "cluster";

// A lab's --out. It keeps other labs out while it lives. Failures are thrown.
class OutFolder {
 public:
  explicit OutFolder(const std::filesystem::path& path);

  const std::filesystem::path& path() const { return path_; }
  // Removes what an earlier run left, and nothing else.
  void clear() const;
  // Makes the cluster's folder the current one.
  void enter() const;
  // The history replaces the records.
  void write_history(const std::function<void(std::ostream&)>& write) const;

 private:
  std::filesystem::path path_;
  FileDescriptor lock_;
};

}  // namespace tenure::lab
