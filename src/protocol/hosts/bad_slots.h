#pragma once

#include <map>

#include "protocol/hosts/renewals.h"
#include "protocol/storage/disks.h"
#include "protocol/storage/reading.h"

namespace tenure {

// Nobody mends a dead host's ring, and a bad slot may hide a pulse. But each pulse has other bytes,
// so a slot that keeps its own for a fence time hides none from that time.
class BadSlots {
 public:
  explicit BadSlots(const Disks& disks) : disks_(disks) {}

  // Notes the bad slots of the ID's ring, all of which the reading has. Returns the disks that can
  // show its host's silence: those where the ring is whole, or its one bad slot has stood still.
  DiskSet look_at(const Reading& reading, HostId id, const Renewals& renewals);

 private:
  struct Sighting {
    SectorNo sector = 0;
    Bytes bytes;

    bool operator==(const Sighting&) const = default;
  };
  struct Watch {
    Sighting last;
    Time since;
  };

  std::optional<SectorNo> only_bad_slot(const Reading& reading, HostId id, size_t place) const;

  const Disks& disks_;
  std::map<std::pair<HostId, size_t>, Watch> watches_;  // By ID and place.
};

}  // namespace tenure
