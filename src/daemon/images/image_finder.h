#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "base/name_set.h"
#include "images/storage.h"
#include "platform/io_threads.h"
#include "protocol/types.h"

namespace tenure {

// Finds the identities and the arrays of clients' images, off the event loop. It reads only what
// sysfs and the table of mounts show to everybody.
class ImageFinder {
 public:
  struct Found {
    Storage storage;
    std::optional<DiskSet> disks;  // Unset unless each of its arrays is seen to have one.
    bool is_mounted = false;  // On this host: the device, a part of it, or what it is a part of.
    NameSet names;            // Empty unless it goes by one of them.
  };

  ImageFinder(asio::io_context& io, std::vector<std::string> lock_disks)
      : lock_disks_(std::move(lock_disks)), threads_(io, {.threads = 4, .later = 2}) {}

  void set_names(ImageNames names) { names_ = std::move(names); }

  // Returns a call that withdraws the work if it has not begun. Otherwise `done` still runs.
  std::function<void()> find(std::vector<Location> locations, bool privileged,
                             std::function<void(std::vector<Found>)> done);

 private:
  std::vector<std::string> lock_disks_;
  ImageNames names_;
  IoThreads threads_;
};

// Why an image has no identity lease, and the remedy.
std::string explain_no_identity(const Location& location, const Storage& storage);

}  // namespace tenure
