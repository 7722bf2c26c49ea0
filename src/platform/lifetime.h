#pragma once

#include <memory>
#include <utility>

namespace tenure {

// A member that silences its owner's handlers once the owner is gone. Asio runs a handler that it
// has already queued even if its socket or timer has since been destroyed.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;

  // Expires with the owner.
  std::weak_ptr<void> watch() const { return token_; }

  template <typename Handler>
  auto guard(Handler handler) const {
    return [owner = watch(), handler = std::move(handler)](auto&&... args) mutable {
      if (!owner.expired()) handler(std::forward<decltype(args)>(args)...);
    };
  }

 private:
  std::shared_ptr<void> token_ = std::make_shared<bool>();
};

}  // namespace tenure
