#pragma once

#include <memory>

namespace tenure {

// A large value that takes no memory until it is first set, and then stays where it is. A reference
// that was taken before that goes on showing the default.
template <typename T>
class Lazy {
 public:
  const T& operator*() const { return value_ ? *value_ : kDefault; }
  const T* operator->() const { return &**this; }

  Lazy& operator=(T value) {
    if (value_) {
      *value_ = std::move(value);
    } else {
      value_ = std::make_unique<T>(std::move(value));
    }
    return *this;
  }

 private:
  static inline const T kDefault{};

  std::unique_ptr<T> value_;
};

}  // namespace tenure
