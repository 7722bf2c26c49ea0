#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

namespace tenure {

// The addresses of the daemon's own disks, by place. They change as disks are added and replaced,
// for every copy of this at once. Any thread may ask.
class LockDisks {
 public:
  LockDisks(std::vector<std::string> addresses = {}) { set(std::move(addresses)); }
  LockDisks(std::initializer_list<std::string> addresses) { set(addresses); }

  std::vector<std::string> addresses() const {
    const std::scoped_lock lock(shared_->mutex);
    return shared_->addresses;
  }
  void set(std::vector<std::string> addresses) {
    const std::scoped_lock lock(shared_->mutex);
    shared_->addresses = std::move(addresses);
  }

 private:
  struct Shared {
    std::mutex mutex;
    std::vector<std::string> addresses;
  };
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace tenure
