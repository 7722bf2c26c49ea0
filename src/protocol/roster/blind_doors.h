#pragma once

#include <map>

#include "protocol/roster/board.h"

namespace tenure {

// A blind host may claim an epoch whose verdict is on a disk that it cannot read. That verdict says
// nothing of it, and it may write for a claim's span. So it puts its salt in the door. Unless the
// ID's notice names that salt, the next claimant outlasts it, and then drains.
class BlindDoors {
 public:
  BlindDoors(Disks& disks, const Board& board) : disks_(disks), board_(board) {}

  // For the ID's door with the later epoch on that disk.
  void note(HostId id, size_t place, SectorView door);
  // The disks on which no such claimant's write can land any more. `drain` starts those checks.
  DiskSet drained(HostId id) const;
  void drain(HostId id);

 private:
  struct Door {
    Incarnation claimant;
    Time first_seen;
  };

  Time ended_by(HostId id, size_t place) const;

  Disks& disks_;
  const Board& board_;
  std::map<std::pair<HostId, size_t>, Door> doors_;
};

}  // namespace tenure
