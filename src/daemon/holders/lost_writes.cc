#include "daemon/holders/lost_writes.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <string_view>

#include "platform/clock.h"

namespace tenure {
namespace {

// The words of block devices, of iomap for XFS and others, and of ext4.
bool tells_of_a_lost_write(std::string_view record) {
  constexpr auto kPhrases = std::to_array<std::string_view>(
      {"lost async page write", "writeback error on inode", " writing to inode "});
  return std::ranges::any_of(
      kPhrases, [&](auto phrase) { return record.find(phrase) != std::string_view::npos; });
}

}  // namespace

LostWrites::LostWrites(asio::io_context& io) : log_(io) {
  const int log = open("/dev/kmsg", O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (log < 0) return;
  lseek(log, 0, SEEK_END);
  log_.assign(log);
  follow();
}

bool LostWrites::any_lately(uint64_t since_us) {
  if (log_.is_open()) catch_up();
  if (!last_) return false;
  const Duration age = boot_time() - *last_;
  return age < 300s &&
         static_cast<uint64_t>((read_clock(CLOCK_REALTIME) - age).count()) >= since_us;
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
    if (bytes < 0 || tells_of_a_lost_write({record.data(), static_cast<size_t>(bytes)}))
      last_ = boot_time();
  }
  lseek(log_.native_handle(), 0, SEEK_END);
  last_ = boot_time();
}

}  // namespace tenure
