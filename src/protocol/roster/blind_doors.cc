#include "protocol/roster/blind_doors.h"

namespace tenure {

void BlindDoors::note(HostId id, size_t place, SectorView door) {
  const Incarnation claimant{stamp_of(door).epoch, FieldReader(door).get<uint32_t>()};
  const auto known = doors_.find({id, place});
  if (!claimant.is_blind() || (known != doors_.end() && known->second.claimant == claimant)) return;
  if (disks_.scheduler().defends("a-blind-claimant-is-outlasted"))
    doors_[{id, place}] = {claimant, disks_.scheduler().now()};
}

Time BlindDoors::ended_by(HostId id, size_t place) const {
  const auto found = doors_.find({id, place});
  if (found == doors_.end() || board_[id].has_verdict_on(found->second.claimant)) return kLongAgo;
  return found->second.first_seen + disks_.claim_span().fence_with_drift();
}

DiskSet BlindDoors::drained(HostId id) const {
  return disks_.where([&](size_t d) {
    const Time ended = ended_by(id, d);
    return ended == kLongAgo || disks_.drained_since(ended).test(d);
  });
}

void BlindDoors::drain(HostId id) {
  for (const size_t place : places_in(disks_.all() & ~drained(id))) {
    if (const Time ended = ended_by(id, place); ended <= disks_.scheduler().now())
      disks_[place].drain_since(ended);
  }
}

}  // namespace tenure
