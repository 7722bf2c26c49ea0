#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <vector>

#include "platform/alarm.h"

namespace tenure {

// Reuses large read buffers, which would otherwise be mapped, faulted in and zeroed for each read.
// Once reads pause, it keeps only the last.
class BufferPool {
 public:
  using Bytes = std::shared_ptr<std::vector<uint8_t>>;

  explicit BufferPool(asio::io_context& io) : idle_(io, [this] { empty(); }) {}

  // The contents are left over from an earlier use. Dropping the last copy gives the buffer back.
  Bytes take(size_t size);

 private:
  void empty();

  std::list<Bytes> buffers_;  // In use or not, the least recently taken first.
  size_t bytes_ = 0;
  Alarm idle_;
};

}  // namespace tenure
