#pragma once

#include <memory>
#include <string>
#include <vector>

#include "platform/disks/open_disk.h"

namespace tenure {

// The disks named on a command line.
class DiskList {
 public:
  static Result<DiskList> open(EventLoop& loop, const std::vector<std::string>& addresses,
                               const DiskOptions& options = {});

  std::vector<Disk*> pointers() const;

 private:
  std::vector<std::unique_ptr<Disk>> disks_;
};

}  // namespace tenure
