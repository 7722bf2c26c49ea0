#pragma once

#include <condition_variable>
#include <cstdint>
#include <functional>
#include <mutex>
#include <string>

#include "base/result.h"
#include "daemon/holders/delay.h"

namespace tenure {

// A wait that searches the whole host, and so is the same whoever asks. One thread at a time makes
// it, for all that asked before it began.
class SharedWait {
 public:
  using Wait = std::function<Result<>(const Delay&)>;

  explicit SharedWait(Wait wait) : wait_(std::move(wait)) {}

  // Blocks. A wait that fails or throws does so only for the thread that made it.
  Result<> operator()(const Delay& delay);

 private:
  Result<> run(std::unique_lock<std::mutex>& lock, const Delay& delay);

  const Wait wait_;
  std::mutex mutex_;
  std::condition_variable changed_;
  uint64_t begun_ = 0;
  uint64_t finished_ = 0;
  bool is_running_ = false;
  std::string cause_;  // What the running one waits for, if anything.
};

}  // namespace tenure
