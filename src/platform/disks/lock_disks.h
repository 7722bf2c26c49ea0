#pragma once

#include <sys/stat.h>

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "protocol/layout/image_arrays.h"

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
  // Those that were block devices at the last change.
  std::vector<dev_t> devices() const {
    const std::scoped_lock lock(shared_->mutex);
    return shared_->devices;
  }
  // A disk that has left keeps its address for a while, so ask this which of them count.
  ImageArrays arrays() const {
    const std::scoped_lock lock(shared_->mutex);
    return shared_->arrays;
  }
  void set_arrays(const ImageArrays& arrays) {
    const std::scoped_lock lock(shared_->mutex);
    shared_->arrays = arrays;
  }
  void set(std::vector<std::string> addresses) {
    std::vector<dev_t> devices;
    for (const std::string& path : addresses) {
      struct stat node{};
      if (path.starts_with("/dev/") && stat(path.c_str(), &node) == 0 && S_ISBLK(node.st_mode))
        devices.push_back(node.st_rdev);
    }
    const std::scoped_lock lock(shared_->mutex);
    shared_->devices = std::move(devices);
    shared_->addresses = std::move(addresses);
  }

 private:
  struct Shared {
    std::mutex mutex;
    std::vector<std::string> addresses;
    std::vector<dev_t> devices;
    ImageArrays arrays;
  };
  std::shared_ptr<Shared> shared_ = std::make_shared<Shared>();
};

}  // namespace tenure
