#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <thread>

#include "base/env.h"

namespace tenure {

// Writes one line per message to stderr, from a thread of its own, so write() never blocks.
//
// If stderr is the journal, a line starts with its priority, and otherwise with the time. Messages
// that share a level and a first word are of one kind, and a flood of one kind hides no other. If
// stderr falls behind, the oldest are dropped, warnings and errors last. Every drop is counted in
// a line of its own.
class Log {
 public:
  explicit Log(const std::string& program);
  Log(const Log&) = delete;
  // Waits for what is left, unless stderr takes none of it for some seconds.
  ~Log();

  void write(LogLevel level, std::string_view message);
  // For the moment before an exec. It blocks, but for a tenth of a second at most.
  void flush();
  uint64_t dropped() const;

 private:
  class Writer;
  std::shared_ptr<Writer> writer_;  // The thread may outlive this.
  std::thread thread_;
};

}  // namespace tenure
