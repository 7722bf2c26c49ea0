#include "protocol/trust/damage.h"

namespace tenure {
namespace {

// Only its holder mends an ID's sectors, so a free ID's may stay bad for long. But a claimant
// writes its nonce before it closes a door, and so that shows how far the doors can have got.
Task<DiskSet> hiding_a_claim(Disks& disks, Roster& roster, HostId id) {
  const SectorNo nonce = disks.layout().nonce(id);
  const Reading reading = co_await read(disks, {nonce}, From::kAll);
  co_return ~reading.intact(nonce) | reading.at_least(nonce, {roster.newest_epoch(id) + 1, 0});
}

}  // namespace

Task<DiskSet> damaged_disks(Disks& disks, Roster& roster, const Reading& survey) {
  const Layout& layout = disks.layout();
  const auto bad = [&](SectorNo sector) { return disks.in_use() & ~survey.intact(sector); };
  DiskSet damaged = bad(layout.marks());
  for (HostId id = 1; id <= roster.size(); ++id) {
    damaged |= bad(layout.notice_page(id));
    // A verdict stands in for the record.
    if (!roster.retired(id, roster.newest_epoch(id))) damaged |= bad(layout.record(id));
    const DiskSet bad_doors = bad(layout.doors(id).first) | bad(layout.doors(id).first + 1);
    if ((bad_doors & ~damaged).any())
      damaged |= bad_doors & co_await hiding_a_claim(disks, roster, id);
  }
  co_return damaged;
}

}  // namespace tenure
