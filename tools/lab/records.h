#pragma once

// Each process appends what it sees to a file of its own, on the lab's clock, so that a record
// survives the death of its process. The history is those files, counted from time 0.

#include <filesystem>
#include <functional>
#include <iosfwd>
#include <span>
#include <string>

#include "judge/files/history.h"
#include "lab/os/or_throw.h"
#include "platform/file_descriptor.h"

namespace tenure::lab {

inline constexpr const char* kRecordFolder = "records";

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

// Leaves out a last line that a kill cut short.
std::string whole_lines_of(const std::filesystem::directory_entry& file);
Result<> for_each_record_file(const std::filesystem::path& folder,
                              const std::function<void(judge::History&)>& visit);
void retime(judge::History& history, const std::function<Duration(Duration)>& convert);

// Writes the records of every file in `folder`, counted from time 0.
Result<> merge_records(const std::filesystem::path& folder, Duration time_zero, std::ostream& out);

}  // namespace tenure::lab
