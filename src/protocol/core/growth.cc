#include "protocol/core/growth.h"

#include <algorithm>

#include "protocol/layout/filler.h"

namespace tenure {
namespace {

constexpr uint32_t kSectorsAtOnce = 256;

bool has_been_written(const Bytes& found, Range range, const Cluster& cluster) {
  for (SectorNo sector = range.first; sector < range.end(); ++sector) {
    const SectorView copy = sector_at(found, sector - range.first);
    if (is_filler(copy) || is_intact(copy, cluster.origin, sector) ||
        is_intact(copy, cluster.id, sector))
      return true;
  }
  return false;
}

// A will outlasts a maintenance, so only what this cluster has never written is filled.
Task<> fill_blanks(Disks& disks, Link& link, Range whole) {
  for (Range rest = whole; rest.count > 0 && !link.queue().is_slow();) {
    const Range part = rest.take(kSectorsAtOnce);
    const Buffer found = co_await link.read(part, Lane::kUrgent);
    if (!found || has_been_written(*found, part, disks.cluster())) break;
    if (!co_await link.write(encode_filler(part), Lane::kUrgent)) break;
  }
}

// The watchdog is armed and nothing renews yet, so a disk that stalls is left unfilled.
// Membership::note_filler keeps track of what may yet land there.
Task<> fill_unless_stalled(Disks& disks, Link& link, Range whole) {
  Scheduler& scheduler = disks.scheduler();
  const Duration patience = std::min(Link::kLongestLag, disks.claim_span().expiry / 8);
  bool filled = false;
  Signal ended(scheduler);
  const auto fill = [&]() -> Task<> {
    co_await fill_blanks(disks, link, whole);
    filled = true;
    ended.notify();
  };
  Tasks filling;
  filling.spawn(fill());
  while (!co_await ended.until([&] { return filled; }, scheduler.now() + patience / 4)) {
    if (link.longest_wait() >= patience && scheduler.defends("filler-passes-over-a-stall")) break;
  }
}

}  // namespace

DiskSet Growth::needed() const {
  if (!disks_.scheduler().defends("gates-open-on-every-disk")) return disks_.taking_writes();
  return disks_.in_use() & ~disks_.gone();
}

HostId Growth::usable_ids() const {
  HostId everywhere = roster_.size();
  for (const size_t place : places_in(needed()))
    everywhere = std::min(everywhere, roster_.board().ids_open_on(place));
  for (const size_t place : places_in(disks_.usable()))
    everywhere = std::clamp(disks_[place].label().kept_ids, everywhere, roster_.size());
  // Whoever first claimed an ID there has seen to it.
  for (HostId id = roster_.size(); id > everywhere; --id) {
    if (roster_.newest_epoch(id) != 0)
      return disks_.layout().last_behind(disks_.layout().gate_of(id));
  }
  return everywhere;
}

bool Growth::nearly_all_renew(std::span<const HostId> ids) {
  size_t silent = 0;
  size_t renewing = 0;
  for (const HostId id : ids) {
    if (!roster_.in_use(id)) continue;
    const Stamp newest = roster_.pulse(id).stamp;
    Stamp& first = first_seen_[id];
    if (first.incarnation() != newest.incarnation()) first = newest;
    ++(newest > first ? renewing : silent);
  }
  return renewing > 7 * silent || !disks_.scheduler().defends("only-running-hosts-open-a-gate");
}

Task<> Growth::survey(std::span<const HostId> watched) {
  const Layout& layout = disks_.layout();
  const HostId open = roster_.size();
  full_at_ = 0;
  if (open == layout.host_ids || !nearly_all_renew(watched)) co_return;
  co_await roster_.read(Ranges(layout.table()).add({layout.pulse(1, 0), open}),
                        {From::kOne, Lane::kHint});
  if (nearly_all_renew(roster_.ids())) full_at_ = open;
}

Task<> fill_spare_id(Disks& disks, const Roster& roster, HostId id) {
  if (!disks.layout().has_gate(id) || roster.record(id).stamp.epoch != 0 ||
      !disks.scheduler().defends("a-spare-id-is-filled"))
    co_return;
  std::vector<Task<>> writers;
  for (const size_t place : places_in(disks.taking_writes() & roster.vacated(id))) {
    for (const Range space : disks.layout().spaces_of(id))
      writers.push_back(fill_unless_stalled(disks, disks[place], space));
  }
  co_await run_together(disks.scheduler(), std::move(writers));
}

}  // namespace tenure
