#pragma once

#include <array>
#include <functional>
#include <vector>

#include "protocol/storage/disks.h"

namespace tenure {

// Keeps sectors that only this host writes up to date on every disk.
//
// Each disk gets one version at a time, so no two writes to a sector are ever in flight together.
// A disk that falls behind skips to the newest version, and delays no other disk.
class Mirror {
 public:
  using Version = uint64_t;

  struct Source {
    // Encodes the sectors as they are now.
    std::function<std::vector<Extent>(Version)> compose;
    // Whether earlier writers of these sectors have drained from the disk.
    std::function<bool(size_t place)> may_write;
  };

  Mirror(Disks& disks, Source source);

  // Notes that the sectors changed. Returns the version that will carry the change.
  Version touch();
  // Returns whether a majority held the version before the deadline.
  Task<bool> await_majority(Version version, Time deadline = kNever);

 private:
  struct Copy {
    Version acknowledged = 0;
    uint64_t session = 0;
  };

  bool holds(size_t place, Version version) const;
  Task<> keep_up(size_t place);

  Disks& disks_;
  Source source_;
  Version wanted_ = 0;
  Version composed_ = 0;
  std::vector<Extent> extents_;
  std::array<Copy, kMaxDisks> copies_;
  Signal touched_{disks_.scheduler()};
  Signal acknowledged_{disks_.scheduler()};
  Tasks tasks_;
};

}  // namespace tenure
