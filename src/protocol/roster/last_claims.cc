#include "protocol/roster/last_claims.h"

#include "protocol/layout/entry.h"
#include "protocol/layout/filler.h"

namespace tenure {
namespace {

constexpr uint32_t kSectorsAtOnce = 64;

Generation highest_in(SectorView sector) {
  std::vector<Entry> entries;
  Generation highest = decode_entries(sector, entries);
  for (const Entry& entry : entries) highest = std::max(highest, entry.generation);
  return highest;
}

}  // namespace

// A host writes its area from the start with no gaps, so one that it has not written is the end.
Task<LastClaims> read_last_claims(Disks& disks, Roster& roster, HostId id, DiskSet wanted) {
  const Incarnation host = roster.renewals(id).stamp().incarnation();
  LastClaims found;
  for (Range rest{disks.layout().area(id), Layout::kAreaSectors}; wanted.any() && rest.count > 0;) {
    const Range part = rest.take(kSectorsAtOnce);
    const Reading reading = co_await read(disks, part, {From::kAll, Lane::kUrgent});
    wanted &= reading.answered();
    for (SectorNo sector = part.first; sector < part.end(); ++sector) {
      for (const size_t place : places_in(wanted)) {
        const SectorView copy = reading.copy(place, sector);
        const bool is_intact = reading.intact(sector)[place];
        if (!is_intact || stamp_of(copy).incarnation() != host) {
          wanted.reset(place);
          found.told[place] = is_intact ? stamp_of(copy).epoch < host.epoch : is_unused(copy);
        } else if (stamp_of(copy) > roster.record(id).stamp &&
                   disks.scheduler().defends("a-newer-area-hides-a-record")) {
          roster.clock().observe(highest_in(copy), disks.scheduler().now());
          found.highest = roster.clock().next();
        }
      }
    }
  }
  found.told |= wanted;
  co_return found;
}

}  // namespace tenure
