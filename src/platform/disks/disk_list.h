#pragma once

#include <functional>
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
  // For a caller that opens each place's disk in its own way.
  using Opener = std::function<Result<std::unique_ptr<Disk>>(size_t place)>;
  static Result<DiskList> open(const std::vector<std::string>& addresses, const Opener& opener);
  // The same for a list that may have followed only one of two disks that were added or removed,
  // or in which a disk has moved to the address of one that is blank.
  static Result<DiskList> open_moved(const std::vector<std::string>& addresses,
                                     const Opener& opener);
  // For a daemon, and the vetting of one: whichever of those suits a list that was `listed`.
  static Result<DiskList> open_own(const std::vector<std::string>& listed,
                                   const std::vector<std::string>& present, const Opener& opener) {
    return present == listed ? open(present, opener) : open_moved(present, opener);
  }

  std::vector<Disk*> pointers() const;
  std::vector<std::unique_ptr<Disk>> release() && { return std::move(disks_); }

 private:
  std::vector<std::unique_ptr<Disk>> disks_;
};

}  // namespace tenure
