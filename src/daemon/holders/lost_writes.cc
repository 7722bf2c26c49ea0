#include "daemon/holders/lost_writes.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <sstream>
#include <string_view>

#include "platform/file_descriptor.h"

namespace tenure {
namespace {

// The words of block devices, of iomap for XFS and others, and of ext4.
bool tells_of_a_lost_write(std::string_view record) {
  constexpr auto kPhrases = std::to_array<std::string_view>(
      {"lost async page write", "writeback error on inode", " writing to inode "});
  return std::ranges::any_of(
      kPhrases, [&](auto phrase) { return record.find(phrase) != std::string_view::npos; });
}

// As in "I/O error, dev nvme0c1n1, sector 8", or "nvme nvme1: queue 2: timeout request".
bool tells_of_a_failed_request(std::string_view record) {
  constexpr auto kPhrases =
      std::to_array<std::string_view>({" error, dev ", ";nvme", ";block nvme"});
  return std::ranges::any_of(
      kPhrases, [&](auto phrase) { return record.find(phrase) != std::string_view::npos; });
}

struct Record {
  uint64_t number = 0;
  Duration stamp{};
};

// As in "3,812,91204417,-;Buffer I/O error".
Record head_of(std::string_view text) {
  std::istringstream fields{std::string(text.substr(0, text.find(';')))};
  uint64_t level = 0;
  uint64_t number = 0;
  int64_t stamp_us = 0;
  char comma = 0;
  fields >> level >> comma >> number >> comma >> stamp_us;
  return {number, Duration(stamp_us)};
}

// How long ago the last one may have been. The log has a clock of its own, so this adds a record
// to read that. If it may not, the age comes out too low, which is safe.
std::optional<Duration> age_of_last_in_log() {
  const FileDescriptor log(open("/dev/kmsg", O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  if (!log) return Duration();
  constexpr std::string_view kNow = "<31>tenured: looking for writes that failed before it began\n";
  const FileDescriptor pen(open("/dev/kmsg", O_WRONLY | O_APPEND | O_CLOEXEC));
  std::ignore = write(pen.get(), kNow.data(), kNow.size());

  std::optional<Duration> lost;
  Duration newest{};
  std::array<char, 8192> bytes;
  for (uint64_t next = 0;;) {
    const ssize_t count = read(log.get(), bytes.data(), bytes.size());
    if (count < 0 && errno == EPIPE) continue;
    if (count <= 0) return lost ? std::optional(newest - *lost) : std::nullopt;
    const std::string_view text(bytes.data(), count);
    const Record record = head_of(text);
    newest = record.stamp;
    // Those that have been overwritten may have been anything.
    if (record.number > next || tells_of_a_lost_write(text)) lost = record.stamp;
    next = record.number + 1;
  }
}

}  // namespace

LostWrites::LostWrites(asio::io_context& io) : log_(io) {
  const int log = open("/dev/kmsg", O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (log < 0) return;
  lseek(log, 0, SEEK_END);
  log_.assign(log);
  follow();
}

bool LostWrites::any_lately(uint64_t since_us, Duration came) {
  if (!log_.is_open()) return false;
  catch_up();
  if (came < known_from_) look_back();
  if (!last_ || *last_ < came) return false;
  const Duration age = boot_time() - *last_;
  return age < 300s &&
         static_cast<uint64_t>((read_clock(CLOCK_REALTIME) - age).count()) >= since_us;
}

// After a few such lines, Linux leaves out the rest for this long, whichever device they are about.
Time LostWrites::last_failed_request() {
  constexpr Duration kLongestMuting = 5s + 100ms;
  if (!log_.is_open()) return kNever;
  catch_up();
  return last_complaint_ + kLongestMuting;
}

void LostWrites::look_back() {
  known_from_ = {};
  if (const std::optional<Duration> age = age_of_last_in_log())
    last_ = std::max(last_, std::optional(boot_time() - *age));
}

void LostWrites::follow() {
  log_.async_wait(asio::posix::stream_descriptor::wait_read,
                  lifetime_.guard([this](const asio::error_code& error) {
                    if (error) return;
                    catch_up();
                    follow();
                  }));
}

// Each read gives one record. Those that a flood overwrites, or leaves unread, may be anything.
void LostWrites::catch_up() {
  constexpr int kMostRecords = 1000;
  std::array<char, 8192> record;
  for (int count = 0; count < kMostRecords; ++count) {
    const ssize_t bytes = read(log_.native_handle(), record.data(), record.size());
    if (bytes == 0 || (bytes < 0 && errno != EPIPE)) return;
    const std::string_view text(record.data(), std::max<ssize_t>(bytes, 0));
    if (bytes < 0 || tells_of_a_lost_write(text)) last_ = boot_time();
    if (bytes < 0 || tells_of_a_failed_request(text)) last_complaint_ = host_now();
  }
  lseek(log_.native_handle(), 0, SEEK_END);
  last_complaint_ = host_now();
  last_ = boot_time();
}

}  // namespace tenure
