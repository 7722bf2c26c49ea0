#include "platform/buffer_pool.h"

#include <malloc.h>

#include <algorithm>

#include "platform/clock.h"

namespace tenure {
namespace {

constexpr size_t kLeastPooledBytes = 32 << 10;
constexpr size_t kMostPoolBytes = 6 << 20;
constexpr Duration kKeep = 1s;
constexpr size_t kMostIdleBytes = 2 << 20;

}  // namespace

std::shared_ptr<Bytes> BufferPool::take(size_t size) {
  if (size < kLeastPooledBytes) return std::make_shared<Bytes>(size);
  idle_.set(host_now() + kKeep);
  const auto spare = std::ranges::find_if(buffers_, [&](const auto& buffer) {
    return buffer.use_count() == 1 && buffer->capacity() >= size && buffer->capacity() <= 4 * size;
  });
  if (spare != buffers_.end()) {
    buffers_.splice(buffers_.end(), buffers_, spare);
    (*spare)->resize(size);
    return *spare;
  }
  auto buffer = buffers_.emplace_back(std::make_shared<Bytes>(size));
  for (bytes_ += buffer->capacity(); bytes_ > kMostPoolBytes; buffers_.pop_front()) {
    bytes_ -= buffers_.front()->capacity();
  }
  return buffer;
}

void BufferPool::empty() {
  // Faulting in fresh pages for its reads would add a third to the wait of a lone acquire.

  while (buffers_.size() > 1 || bytes_ > kMostIdleBytes) {
    bytes_ -= buffers_.front()->capacity();
    buffers_.pop_front();
  }
  malloc_trim(0);  // glibc would keep them.
}

}  // namespace tenure
