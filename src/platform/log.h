#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/env.h"

namespace tenure {

// Writes one line per message to stderr, from a thread of its own, so write() never blocks. If
// stderr falls behind, the oldest messages are dropped. The destructor waits for the rest.
class Log {
 public:
  explicit Log(const std::string& program);
  ~Log();

  void write(LogLevel level, std::string_view message);

 private:
  struct Writer;
  std::unique_ptr<Writer> writer_;
};

}  // namespace tenure
