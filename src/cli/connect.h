#pragma once

#include <algorithm>
#include <chrono>
#include <string>

#include "tenure/client.h"

namespace tenure::cli {

class Deadline {
 public:
  explicit Deadline(std::chrono::microseconds wait) : end_(Clock::now() + wait) {}
  std::chrono::microseconds left() const {
    return std::max(std::chrono::ceil<std::chrono::microseconds>(end_ - Clock::now()), kNoWait);
  }

 private:
  using Clock = std::chrono::steady_clock;
  Clock::time_point end_;
};

// Until the deadline, it waits for a daemon that is starting or has crashed, and says so.
Expected<Client> connect_by(const std::string& socket, const Deadline& deadline);

}  // namespace tenure::cli
