#include "lab/records.h"

#include <fcntl.h>

#include <fstream>

namespace tenure::lab {
namespace {

void count_from(Duration time_zero, judge::History& history) {
  const auto shift = [&](auto& records) {
    for (auto& record : records) record.t -= time_zero;
  };
  [&](auto&... kinds) { (shift(kinds), ...); }(
      history.starts, history.joins, history.resumptions, history.downs, history.results,
      history.endings, history.writes, history.faults, history.skips, history.io);
  for (auto& result : history.results) result.asked -= time_zero;
}

std::string whole_lines_of(const std::filesystem::directory_entry& file) {
  std::string text(file.file_size(), '\0');
  std::ifstream(file.path()).read(text.data(), std::ssize(text));
  text.resize(text.rfind('\n') + 1);
  return text;
}

}  // namespace

RecordFile::RecordFile(const std::filesystem::path& path)
    : file_(or_throw(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666),
                     "open " + path.string())) {}

void RecordFile::write(const judge::Record& record) {
  add(record);
  flush();
}

void RecordFile::add(const judge::Record& record) {
  unwritten_.append(judge::to_json(record)).push_back('\n');
}

void RecordFile::flush() {
  while (!unwritten_.empty()) {
    const ssize_t written = ::write(file_.get(), unwritten_.data(), unwritten_.size());
    unwritten_.erase(0, or_throw(written, "write a record"));
  }
}

void RecordFile::refuse(judge::ResultRecord result, std::span<const std::string> leases) {
  for (const std::string& lease : leases) {
    result.lease = lease;
    add(result);
  }
  flush();
}

Result<> merge_records(const std::filesystem::path& folder, Duration time_zero, std::ostream& out) {
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    const std::string text = whole_lines_of(file);
    if (text.empty()) continue;
    auto part = judge::parse_history(text);
    if (!part) return failure("{}: {}", file.path().string(), part.error());
    count_from(time_zero, *part);
    judge::write_history(*part, out);
  }
  return {};
}

}  // namespace tenure::lab
