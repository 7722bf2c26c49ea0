#include "platform/buffer_pool.h"

#include <algorithm>

#include "platform/clock.h"
#include "platform/residence.h"

namespace tenure {
namespace {

constexpr size_t kLeastPooledBytes = 32 << 10;
constexpr size_t kMostPoolBytes = 18 << 20;
constexpr Duration kKeep = 1s;
// A busy process never pauses, and would keep the memory of its worst overload for good.
constexpr Duration kLongestKeep = 5s;
constexpr size_t kBuffersOfABallot = 3;  // It reads a part of the table from each disk at a time.

// Larger than the table of 2,000 hosts, as when a host joins.
bool is_outsize(size_t bytes) { return bytes > 3 << 19; }

bool is_spare(const std::shared_ptr<Bytes>& buffer) { return buffer.use_count() == 1; }

}  // namespace

std::shared_ptr<Bytes> BufferPool::take(size_t size) {
  if (size < kLeastPooledBytes) return std::make_shared<Bytes>(size);
  const Time now = host_now();
  shrink_by_ = std::min(shrink_by_, now + kLongestKeep);
  idle_.set(std::min(now + kKeep, shrink_by_));
  const auto spare = std::ranges::find_if(buffers_, [&](const auto& buffer) {
    return is_spare(buffer) && buffer->capacity() >= size && buffer->capacity() <= 2 * size;
  });
  if (spare != buffers_.end()) {
    buffers_.splice(buffers_.end(), buffers_, spare);
    (*spare)->resize(size);
    return *spare;
  }
  if (is_outsize(size)) buffers_.remove_if(is_spare);
  auto buffer = buffers_.emplace_back(std::make_shared<Bytes>(size));
  while (bytes() > kMostPoolBytes) buffers_.pop_front();
  return buffer;
}

size_t BufferPool::bytes() const {
  size_t total = 0;
  for (const auto& buffer : buffers_) total += buffer->capacity();
  return total;
}

void BufferPool::shrink() {
  shrink_by_ = kNever;
  // Faulting in fresh pages for its reads would add a third to the wait of a lone acquire.
  buffers_.remove_if([](const auto& buffer) { return is_outsize(buffer->capacity()); });
  // The samples that an idle host reads must not take the tables' place.
  size_t largest = 0;
  for (const auto& buffer : buffers_) largest = std::max(largest, buffer->capacity());
  buffers_.remove_if([&](const auto& buffer) { return buffer->capacity() < largest / 4; });
  while (buffers_.size() > kBuffersOfABallot) buffers_.pop_front();
  release_free_memory();
}

}  // namespace tenure
