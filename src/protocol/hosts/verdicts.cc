#include "protocol/hosts/verdicts.h"

#include <algorithm>

namespace tenure {
namespace {

DiskSet lacking_newest_renewal(const Disks& disks, const Roster& roster, const Reading& reading,
                               HostId id) {
  const SectorNo sector = disks.layout().record(id);
  const Record& newest = roster.record(id);
  return disks.where([&](size_t d) {
    if (!reading.intact(sector)[d]) return false;
    const Record copy = decode_record(reading.copy(d, sector));
    return std::pair(copy.stamp.epoch, copy.renewal) <
           std::pair(newest.stamp.epoch, newest.renewal);
  });
}

// Whether a verdict is due, and the disks disagree so that the others should be heard first.
bool needs_more_disks(const Disks& disks, const Roster& roster, const Reading& reading, HostId id) {
  return reading.started() >= roster.verdict_due(id) &&
         lacking_newest_renewal(disks, roster, reading, id).any() &&
         !disks.is_everything(reading.answered());
}

// Silence counts only if a majority shows it, in a read that started after the deadline.
bool proves_silence(const Disks& disks, Roster& roster, const Reading& reading, HostId id) {
  const SectorNo sector = disks.layout().record(id);
  if (reading.started() < roster.verdict_due(id)) return false;
  if (roster.doubts_newest_renewal(id)) {
    // A renewal that a majority still lacks came too late for its host. A disk that has it must be
    // in the reading too: if one of the others lost it unseen, that disk shows a later one.
    const DiskSet lacking = lacking_newest_renewal(disks, roster, reading, id);
    if (disks.is_majority(lacking & reading.settled()) && lacking != reading.intact(sector)) {
      disks.scheduler().reached("roster: ignored a renewal on a minority");
      return true;
    }
    roster.accept_newest_renewal(id);  // That moves the deadline.
  }
  return reading.started() >= roster.verdict_due(id) && reading.proves_alone(sector);
}

}  // namespace

void judge(Disks& disks, Roster& roster, const Reading& reading) {
  // The mark may be on no disk at all. Wrong disks are a minority, so hearing every place will do.
  if (roster.missed_a_replacement() && (reading.answered() | disks.blank()) != disks.all()) return;
  for (HostId id = 1; id <= roster.size(); ++id) {
    const bool was_read = reading.range().contains(disks.layout().record(id));
    if (was_read && proves_silence(disks, roster, reading, id)) roster.retire(id);
  }
}

Task<> judge_due(Disks& disks, Roster& roster, const std::vector<HostId>& ids) {
  const Time now = disks.scheduler().now();
  HostId first = kMaxHostIds;
  HostId last = 0;
  for (const HostId id : ids) {
    if (roster.verdict_due(id) > now) continue;
    first = std::min(first, id);
    last = std::max(last, id);
  }
  if (last == 0) co_return;
  const Range records =
      Range::between(disks.layout().record(first), disks.layout().record(last) + 1);
  Reading reading = co_await roster.read(records, From::kSettled);
  const auto is_open = [&](HostId id) {
    return id >= first && id <= last && needs_more_disks(disks, roster, reading, id);
  };
  if (std::ranges::any_of(ids, is_open)) reading = co_await roster.read(records, From::kAll);
  judge(disks, roster, reading);
}

}  // namespace tenure
