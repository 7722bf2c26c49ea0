#include "lab/records.h"

#include <fcntl.h>

#include <fstream>

namespace tenure::lab {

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

std::string whole_lines_of(const std::filesystem::directory_entry& file) {
  std::string text(file.file_size(), '\0');
  std::ifstream(file.path()).read(text.data(), std::ssize(text));
  // A power loss can leave a hole in what was not synced.
  text.resize(text.rfind('\n', text.find('\0')) + 1);
  return text;
}

Result<> for_each_record_file(const std::filesystem::path& folder,
                              const std::function<void(judge::History&)>& visit) {
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    const std::string text = whole_lines_of(file);
    if (text.empty()) continue;
    auto records = judge::parse_history(text);
    if (!records) return failure("{}: {}", file.path().string(), records.error());
    visit(*records);
  }
  return {};
}

void retime(judge::History& history, const std::function<Duration(Duration)>& convert) {
  const auto shift = [&](auto& records) {
    for (auto& record : records) record.t = convert(record.t);
  };
  [&](auto&... kinds) { (shift(kinds), ...); }(
      history.starts, history.joins, history.resumptions, history.downs, history.results,
      history.endings, history.writes, history.faults, history.skips, history.io);
  for (auto& result : history.results) result.asked = convert(result.asked);
}

Result<> merge_records(const std::filesystem::path& folder, Duration time_zero, std::ostream& out) {
  return for_each_record_file(folder, [&](judge::History& records) {
    retime(records, [&](Duration t) { return t - time_zero; });
    judge::write_history(records, out);
  });
}

}  // namespace tenure::lab
