#include "protocol/roster/hearing.h"

#include <algorithm>
#include <numeric>

#include "protocol/roster/rings.h"
#include "protocol/roster/roster.h"

namespace tenure {
namespace {

constexpr size_t kAtOnce = 8;
constexpr size_t kMostIncluded = 3;
constexpr size_t kMostGuessed = 32;
// Enough to see each pulse rise twice, at a look or more for each renewal.
constexpr int kRenewalsInATurn = 4;

}  // namespace

Hearing::Hearing(Disks& disks, const Roster& roster, size_t place)
    : disks_(disks),
      roster_(roster),
      place_(place),
      turn_ends_(disks.scheduler().now() + kRenewalsInATurn * disks.timers().refresh()) {}

std::vector<HostId> Hearing::ids() {
  const std::vector<HostId>& live = roster_.live_ids();
  if (live.empty() || disks_.puts_off_audit()) {
    // The table may not have been read yet.
    std::vector<HostId> ids(std::min<size_t>(roster_.size(), kMostGuessed));
    std::iota(ids.begin(), ids.end(), 1);
    return ids;
  }
  if (live.size() <= kAtOnce) return live;
  const size_t others = live.size() - kAtOnce;
  if (const Time now = disks_.scheduler().now(); now >= turn_ends_) {
    turn_ends_ = now + kRenewalsInATurn * disks_.timers().refresh();
    // Each host begins elsewhere, so some host soon hears any one peer.
    const size_t step = others_from_ == 0 ? disks_.scheduler().random() % roster_.size() : 0;
    others_from_ += kAtOnce + step;
  }
  std::vector<HostId> ids(live.begin(), live.end() - others);
  for (size_t i = 0; others_from_ != 0 && i < std::min(others, kAtOnce); ++i)
    ids.push_back(live[kAtOnce + (others_from_ + i) % others]);
  std::ranges::sort(ids);
  return ids;
}

void Hearing::include(HostId id) {
  if (id == 0 || id > roster_.size() || std::ranges::count(included_, id) > 0) return;
  if (included_.size() == kMostIncluded) included_.erase(included_.begin());
  included_.push_back(id);
}

Task<std::vector<std::pair<HostId, Pulse>>> Hearing::listen(Lane lane) {
  const Layout& layout = disks_.layout();
  std::vector<HostId> heard = ids();
  heard.insert(heard.end(), included_.begin(), included_.end());
  std::ranges::sort(heard);
  Ranges ranges;
  add_rings(ranges, layout, heard, 1);
  const Buffer found = co_await disks_[place_].read(ranges, lane);
  std::vector<std::pair<HostId, Pulse>> pulses;
  if (!found) co_return pulses;
  for (const Range range : ranges) {
    for (SectorNo slot = range.first; slot < range.end(); ++slot) {
      const SectorView sector = sector_at(*found, ranges.before(slot));
      if (is_intact(sector, disks_.cluster().id, slot))
        pulses.emplace_back(slot - layout.pulse(1, 0) + 1, decode_pulse(sector));
    }
  }
  co_return pulses;
}

Range pulses_in_use(const Roster& roster, const Layout& layout) {
  const std::vector<HostId>& live = roster.live_ids();
  return Range::between(layout.pulse(live.front(), 0), layout.pulse(live.back(), 0) + 1);
}

}  // namespace tenure
