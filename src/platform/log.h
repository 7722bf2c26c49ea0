#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/env.h"

namespace spdlog {
class logger;
namespace details {
class thread_pool;
}
}  // namespace spdlog

namespace tenure {

// Writes one line per message to stderr, from a thread of its own, so write() never blocks. If
// stderr falls behind, the oldest messages are dropped. The destructor waits for the rest.
class Log {
 public:
  explicit Log(const std::string& program);

  void write(LogLevel level, std::string_view message);

 private:
  std::shared_ptr<spdlog::details::thread_pool> writer_;
  std::shared_ptr<spdlog::logger> logger_;
};

}  // namespace tenure
