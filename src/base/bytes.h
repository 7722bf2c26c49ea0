#pragma once

#include <cstddef>
#include <cstdint>
#include <new>
#include <vector>

namespace tenure {

// Gives large blocks whole pages, so that direct I/O needs no copy of them. A neighbour in the last
// page would not do: after a fork, a store to it can move the page from under a read.
template <typename T>
struct PageAllocator {
  using value_type = T;
  static constexpr size_t kPageBytes = 4096;
  static constexpr std::align_val_t kPage{kPageBytes};
  static constexpr size_t kLeastAligned = 16 << 10;

  T* allocate(size_t count) {
    const size_t bytes = count * sizeof(T);
    if (bytes < kLeastAligned) return static_cast<T*>(operator new(bytes));
    return static_cast<T*>(operator new((bytes + kPageBytes - 1) & -kPageBytes, kPage));
  }
  void deallocate(T* block, size_t count) {
    // Not ?:, for which clang 19 runs both sides.
    if (count * sizeof(T) < kLeastAligned) return operator delete(block);
    operator delete(block, kPage);
  }
  bool operator==(const PageAllocator&) const = default;
};

using Bytes = std::vector<uint8_t, PageAllocator<uint8_t>>;

}  // namespace tenure
