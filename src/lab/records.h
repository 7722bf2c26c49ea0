#pragma once

// Each process appends what it sees to a file of its own, on the lab's clock, so that a record
// survives the death of its process. The history is those files, counted from time 0.

#include <filesystem>
#include <iosfwd>
#include <span>
#include <string>

#include "judge/history.h"
#include "lab/os/or_throw.h"
#include "platform/file_descriptor.h"

namespace tenure::lab {

class RecordFile {
 public:
  explicit RecordFile(const std::filesystem::path& path);

  void write(const judge::Record& record);
  // For many records in one system call.
  void add(const judge::Record& record);
  void flush();
  // Writes the same result for each lease.
  void refuse(judge::ResultRecord result, std::span<const std::string> leases);

 private:
  FileDescriptor file_;
  std::string unwritten_;
};

// Writes the records of every file in `folder`. A last line that a kill cut short is left out.
Result<> merge_records(const std::filesystem::path& folder, Duration time_zero, std::ostream& out);

}  // namespace tenure::lab
