#include "protocol/core/silent_readers.h"

#include <algorithm>

#include "protocol/roster/rings.h"

namespace tenure {

Task<std::optional<Outcome>> find_silent_reader(Disks& disks, Roster& roster, Areas& areas,
                                                const Rivals& rivals, const Bid& bid) {
  if (!bid.shared || bid.drains().none()) co_return std::nullopt;
  const Time now = disks.scheduler().now();
  const Timers& timers = disks.timers();
  const Layout& layout = disks.layout();
  std::vector<HostId> ids = rivals.showing(bid, {EntryState::kSharing, EntryState::kClaimingShare});
  std::ranges::sort(ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  // This host may have seen only the reader's record, and no pulse.
  const auto expiry_of = [&](HostId id) {
    const Duration recorded = roster.record(id).fence - (timers.fence - timers.expiry);
    return std::min(roster.span(id).expiry, recorded);
  };
  const auto keep_silent = [&](Duration lead = {}) {
    std::erase_if(ids, [&](HostId id) {
      return !roster.in_use(id) || roster.silence(id, now) < expiry_of(id) - lead;
    });
    return !ids.empty();
  };
  // A verdict may ignore the last pulse, and count from the one before.
  if (!keep_silent(timers.refresh())) co_return std::nullopt;
  Ranges ranges;
  ranges.add(layout.notices(ids.front(), ids.back()))
      .add(Range::between(layout.pulse(ids.front(), 0), layout.pulse(ids.back(), 0) + 1));
  co_await roster.read(std::move(ranges), From::kMajority);
  if (!keep_silent()) co_return std::nullopt;
  Ranges rings;
  co_await roster.read(add_rings(rings, layout, ids), From::kMajority);
  if (!keep_silent()) co_return std::nullopt;
  for (const HostId id : ids) {
    // Its filter may match by chance, or for an earlier holder of its ID.
    const std::shared_ptr<const Area> area = co_await areas.read(id, bid.key);
    const Record& record = roster.record(id);
    const bool is_current = area->complete && area->up_to_date && area->as_of == record.stamp;
    if (is_current && area->find(bid.lease) == nullptr) continue;
    // A late write can take a verdict off the board.
    disks.scheduler().reached("ballots: a reader may be dead");
    co_return Outcome{
        Outcome::Kind::kContended, {id, record.stamp.epoch, record.host_name}, record.stamp};
  }
  co_return std::nullopt;
}

}  // namespace tenure
