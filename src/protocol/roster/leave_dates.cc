#include "protocol/roster/leave_dates.h"

#include "protocol/time_to_ripen.h"

namespace tenure {

// A peer may be using leave whose date looks old here: it accepts one that is kShownFor old, and a
// short rollback may have erased later ones.
Time leave_lasted_until(const Disks& disks, const Roster& roster, DiskSet uses) {
  const Duration tells_for = kShownFor + 2 * time_to_ripen(disks.timers()) + kLeaveLasts;
  const auto& dates = roster.board().marks().skipped;
  Generation last = 0;
  for (const size_t place : places_in(uses)) {
    // That is how release 0.4.1 says that there is no leave.
    if (!disks.is_majority(disks.where([&](size_t d) { return dates[d] == dates[place]; })))
      last = std::max(last, dates[place]);
  }
  if (last == 0) return kLongAgo;
  const Time now = disks.scheduler().now();
  const Generation today = roster.clock().at(now);
  return now - Duration(today - std::min(last, today)) + tells_for;
}

}  // namespace tenure
