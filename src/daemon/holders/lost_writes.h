#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <cstdint>
#include <optional>

#include "base/time.h"
#include "platform/clock.h"
#include "platform/lifetime.h"

namespace tenure {

// Notices when a write from the page cache fails. sync() does not report that, so only the kernel's
// log does. Such a write may yet land, like any that has failed, until its disk has drained.
//
// A daemon that may not read the log notices none.
class LostWrites {
 public:
  explicit LostWrites(asio::io_context& io);

  // Whether there was one in the last minutes, and since that time by the wall clock. The holder
  // `came` so long after the boot, which may have been before this daemon did.
  bool any_lately(uint64_t since_us, Duration came);
  // No request to a block device has failed after this time, which may be a few seconds ahead.
  // kNever if the log cannot be read.
  Time last_failed_request();

 private:
  void follow();
  void catch_up();
  void look_back();

  asio::posix::stream_descriptor log_;
  std::optional<Duration> last_;  // Since boot.
  Duration known_from_ = boot_time();
  Time last_complaint_ = host_now();
  Lifetime lifetime_;
};

}  // namespace tenure
