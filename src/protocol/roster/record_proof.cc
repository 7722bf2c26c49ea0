#include "protocol/roster/record_proof.h"

#include <algorithm>

namespace tenure {
namespace {

constexpr Duration kRetryBadSectorAfter = 500ms;

// The doors can show that nobody has the ID. Its verdict then says how much the record may be
// hiding.
Task<bool> is_harmless(Disks& disks, Roster& roster, HostId id) {
  const Range doors = disks.layout().doors(id);
  const Reading reading = co_await roster.read(doors, From::kMajority);
  if (!reading.proves(doors) || !roster.retired(id, roster.newest_epoch(id))) co_return false;
  disks.scheduler().reached("records: went on past a bad record");
  roster.hidden().note_bad_record();
  co_return true;
}

}  // namespace

Task<std::optional<HostId>> find_unknown_record(Disks& disks, Roster& roster,
                                                const Reading& reading) {
  const SectorNo first = disks.layout().record(1);
  for (const Range range : reading.ranges()) {
    for (SectorNo sector = std::max(first, range.first); sector < range.end(); ++sector) {
      const HostId id = sector - first + 1;
      if (reading.proves(sector) || reading.is_exhaustive(sector)) continue;
      // Only a host that has acknowledged the step is known to be on both of two disks.
      const DiskSet good = reading.intact(sector) & reading.trusted();
      if (roster.in_use(id) && disks.meets_every_majority(good, reading.started())) continue;
      const bool harmless = co_await is_harmless(disks, roster, id);
      if (!harmless) co_return id;
    }
  }
  co_return std::nullopt;
}

std::string describe_unknown_record(HostId id) {
  return fmt::format("too few disks have a good copy of the record of ID {}", id);
}

Task<Time> prove_records(Disks& disks, Roster& roster, Ranges ranges, DiskSet preferred) {
  for (std::shared_ptr<const HostId> awaited;;) {
    const Reading reading = co_await roster.read(ranges, {From::kWhole, Lane::kBallot, preferred});
    const std::optional<HostId> unknown = co_await find_unknown_record(disks, roster, reading);
    if (!unknown) co_return reading.started();
    disks.scheduler().reached("records: waited for a bad record to be rewritten");
    roster.awaited_record() = awaited = std::make_shared<const HostId>(*unknown);
    co_await disks.scheduler().sleep(kRetryBadSectorAfter);
  }
}

}  // namespace tenure
