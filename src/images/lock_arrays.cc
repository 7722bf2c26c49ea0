#include "images/lock_arrays.h"

#include <algorithm>
#include <regex>

namespace tenure {
namespace {

std::vector<Storage::Array> arrays_of_address(const std::string& address,
                                              const std::filesystem::path& root) {
  if (address.starts_with('/')) return arrays_of(address, root);
  const std::regex server(R"(^nbd://(?:\[([^\]]+)\]|([^:/]+))|socket=(.+))");
  std::smatch found;
  if (!std::regex_search(address, found, server)) return {};
  return {{found.str(1) + found.str(2) + found.str(3)}};
}

}  // namespace

LockArrays::LockArrays(const std::vector<std::string>& addresses,
                       const std::filesystem::path& root) {
  for (const std::string& address : addresses) by_disk_.push_back(arrays_of_address(address, root));
}

DiskSet LockArrays::disks_on(const Storage::Array& array) const {
  const auto is_same = [&](const Storage::Array& other) {
    return std::ranges::find_first_of(array, other) != array.end();
  };
  DiskSet disks;
  for (size_t i = 0; i < std::min(by_disk_.size(), disks.size()); ++i)
    disks[i] = std::ranges::any_of(by_disk_[i], is_same);
  return disks;
}

std::optional<DiskSet> LockArrays::disks_on_each(const std::vector<Storage::Array>& arrays) const {
  DiskSet disks;
  for (const Storage::Array& array : arrays) {
    const DiskSet there = disks_on(array);
    if (there.none()) return std::nullopt;
    disks |= there;
  }
  return disks.any() ? std::optional(disks) : std::nullopt;
}

}  // namespace tenure
