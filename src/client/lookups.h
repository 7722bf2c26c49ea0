#pragma once

#include <mutex>

#include "base/on_exit.h"

namespace tenure {

// Looking a path up blocks while its file server is down. The threads that share a connection must
// meanwhile still be able to release leases, and to hear that the host is losing them.
class Lookups {
 public:
  // Every call on the connection is made with that locked, from now on.
  void let_go_of(std::mutex& mutex) { mutex_ = &mutex; }

  // Anything may change meanwhile, so never call this while a reply is being handled.
  auto run(const auto& look) const {
    if (mutex_ == nullptr) return look();
    mutex_->unlock();
    const OnExit lock_again([this] { mutex_->lock(); });
    return look();
  }

 private:
  std::mutex* mutex_ = nullptr;
};

}  // namespace tenure
