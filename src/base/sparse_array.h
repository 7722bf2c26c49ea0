#pragma once

#include <array>
#include <memory>
#include <vector>

namespace tenure {

// Large values, each of which takes no memory until it is first set, and then stays where it is.
// A reference that was taken before that goes on showing the default.
template <typename T>
class SparseArray {
 public:
  explicit SparseArray(size_t size) : values_(size) {}

  const T& operator[](size_t index) const { return values_[index] ? *values_[index] : kDefault; }

  const T& set(size_t index, T value) {
    if (values_[index] == nullptr) {
      if (used_ % kSlab == 0) slabs_.push_back(std::make_unique<std::array<T, kSlab>>());
      values_[index] = &(*slabs_.back())[used_++ % kSlab];
    }
    return *values_[index] = std::move(value);
  }

 private:
  // Single values would fill the gaps between aligned buffers, which could then not be reused.
  static constexpr size_t kSlab = 32;
  static inline const T kDefault{};

  std::vector<T*> values_;
  std::vector<std::unique_ptr<std::array<T, kSlab>>> slabs_;
  size_t used_ = 0;
};

}  // namespace tenure
