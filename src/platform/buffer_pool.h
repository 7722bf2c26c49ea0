#pragma once

#include <list>
#include <memory>

#include "base/bytes.h"
#include "platform/alarm.h"

namespace tenure {

// Reuses large read buffers, which would otherwise be mapped, faulted in and zeroed for each read.
// Once reads pause, it keeps only what one ballot needs. An outsize buffer adds to the process's
// memory as little as it can: it takes the place of the spare ones, and goes at the next pause.
class BufferPool {
 public:
  explicit BufferPool(asio::io_context& io) : idle_(io, [this] { shrink(); }) {}

  // The contents are left over from an earlier use. Dropping the last copy gives the buffer back.
  std::shared_ptr<Bytes> take(size_t size);

 private:
  size_t bytes() const;
  void shrink();

  std::list<std::shared_ptr<Bytes>> buffers_;  // In use or not, the least recently taken first.

  Time shrink_by_ = kNever;
  Alarm idle_;
};

}  // namespace tenure
