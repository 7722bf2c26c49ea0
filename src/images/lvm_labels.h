#pragma once

// What LVM keeps at the start of a physical volume. It has no library that reads that, and its
// commands would scan every array.

#include <filesystem>
#include <string>

#include "images/blocking_calls.h"

namespace tenure {

class LvmLabel {
 public:
  static constexpr size_t kUuidBytes = 32;

  // The physical volume begins `start` bytes into the device.
  explicit LvmLabel(std::string device, MakeCall make = call_directly, uint64_t start = 0);

  bool exists() const { return !label_.empty(); }
  // With no dashes. Empty if there is no label.
  std::string uuid() const;
  // The first bytes of the text that describes its group. Empty if it has no such text in use.
  std::string metadata(size_t most);
  // Whether its group has a lock manager, or it is in a group and does not show which.
  bool may_be_shared();
  // The errno of a read that has failed, other than beyond the device's end.
  int error() const { return error_; }

 private:
  std::string read(uint64_t offset, size_t count);

  std::string device_;
  MakeCall make_;
  uint64_t start_;
  int error_ = 0;
  std::string label_;
};

// Fails if that folder in sysfs is of a physical volume of a shared group, or has one as a
// partition.
//
// Hosts with active volumes normally keep such a LUN's writer out by sharing its lease. But only
// lvmlockd learns of a LUN that vgextend adds:
//
//   A: has a volume, and no lvmlockd.
//   B: adds the LUN, moves A's volume's end onto it, and shuts down. Nobody shares the LUN's lease.
//   C: asks for the whole LUN.
//
// The label is the one trace that outlasts B. Read it after winning the lease, which B needs.
Result<> check_in_no_shared_group(const std::filesystem::path& device, const MakeCall& make);

}  // namespace tenure
