#pragma once

#include <memory>
#include <string>
#include <vector>

#include "cli/messages.h"
#include "platform/disks/open_disk.h"

namespace tenure::cli {

// Any number of disks, opened so that no write can reach them.
class ReadOnlyDisks {
 public:
  Result<> open(const std::vector<std::string>& addresses) {
    constexpr size_t kMost = 16;
    if (addresses.empty()) return failure("{}", kNameTheDisks);
    if (addresses.size() > kMost) return failure("name at most {} disks", kMost);
    for (const std::string& address : addresses) {
      auto disk = open_disk(loop_, address, {.read_only = true});
      if (!disk) return failure("{}", disk.error());
      pointers_.push_back(disk->get());
      disks_.push_back(std::move(*disk));
    }
    return {};
  }

  EventLoop& loop() { return loop_; }
  const std::vector<Disk*>& pointers() const { return pointers_; }

 private:
  EventLoop loop_{"tenure", LogLevel::kWarning};
  std::vector<std::unique_ptr<Disk>> disks_;
  std::vector<Disk*> pointers_;
};

}  // namespace tenure::cli
