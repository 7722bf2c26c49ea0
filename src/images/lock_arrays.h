#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "images/storage.h"
#include "protocol/types.h"

namespace tenure {

// The arrays that have Tenure's disks, as this host sees them when it is made.
class LockArrays {
 public:
  LockArrays(const std::vector<std::string>& addresses, const std::filesystem::path& root);

  DiskSet disks_on(const Storage::Array& array) const;
  // Unset unless there are any, and each has a disk.
  std::optional<DiskSet> disks_on_each(const std::vector<Storage::Array>& arrays) const;

 private:
  std::vector<std::vector<Storage::Array>> by_disk_;
};

}  // namespace tenure
