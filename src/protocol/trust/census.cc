#include "protocol/trust/census.h"

#include "base/backoff.h"
#include "protocol/roster/rings.h"
#include "protocol/roster/witnesses.h"

namespace tenure {
namespace {

// That is 256 hosts, except in tests, whose groups are small.
constexpr size_t kMostGroupsThatCheckAlone = 4;
constexpr Duration kCensusEvery = 1s;
constexpr Duration kLastTurn = 600ms;

// The marks have two words for this: when a census last began, and what the best one found.
enum Word : size_t { kBegun, kFound };

void post(Roster& roster, Word word, uint64_t value) {
  Marks marks;
  marks.spare[word] = value;
  roster.board().post(marks);
}

// The disks take the place of the date's lowest bits, so that a merge keeps the latest.
constexpr uint64_t kDiskBits = (1 << kMaxDisks) - 1;

bool is_covered(const Roster& roster, DiskSet used, Generation since) {
  const uint64_t found = roster.board().marks().spare[kFound];
  return (found & ~kDiskBits) > since && (DiskSet(found & kDiskBits) & ~used).none();
}

// Whether one of those disks has the record that the pulse names, or else the ID's verdict.
bool shows(const Reading& table, DiskSet disks, const Layout& layout, const Roster& roster,
           HostId id, const std::optional<Pulse>& pulse) {
  const SectorNo sector = pulse ? layout.record(id) : layout.notice_page(id);
  return std::ranges::any_of(places_in(disks & table.intact(sector)), [&](size_t place) {
    const SectorView copy = table.copy(place, sector);
    return pulse ? decode_record(copy).highest >= pulse->saved
                 : decode_notices(copy)[Layout::place_in_notice_page(id)].retired >=
                       roster.board()[id].retired;
  });
}

Task<> take_census(Disks& disks, Roster& roster, DiskSet used) {
  Scheduler& scheduler = disks.scheduler();
  scheduler.reached("census: read every host");
  const Layout& layout = disks.layout();
  const ReadOptions options(From::kMajority, Lane::kUrgent, used);
  Generation date = roster.clock().at(scheduler.now());
  post(roster, kBegun, date);
  co_await roster.read(Range::between(layout.pulse(1, 0), layout.pulse(1, 2)), options);
  // After a failed write, a host renews in the spare slots of its ring.
  std::vector<HostId> late = roster.live_ids();
  std::erase_if(late, [&](HostId id) {
    return roster.pulse(id).clock + 2 * disks.timers().renew.count() > date;
  });
  Ranges rings;
  if (!late.empty()) co_await roster.read(add_rings(rings, layout, late), options);
  std::vector<Pulse> pulses(roster.size() + 1);
  for (HostId id = 1; id < pulses.size(); ++id) pulses[id] = roster.pulse(id);

  const Reading table = co_await roster.read(layout.table(), options);
  if (pulses.size() <= roster.size()) co_return;  // A gate has opened.
  for (HostId id = 1; id < pulses.size(); ++id) {
    const auto pulse = may_run(roster, id) ? std::optional(pulses[id]) : std::nullopt;
    if (pulse && scheduler.defends("a-census-dates-the-oldest-pulse"))
      date = std::min(date, pulse->clock);
    const bool has_checked_in =
        shows(table, used, layout, roster, id, pulse) && !(pulse && hints_at_a_loss(disks, *pulse));
    if (!has_checked_in && scheduler.defends("a-census-needs-each-record")) co_return;
  }
  // A post overwrites the whole sector with what this host knows, so it first reads what others
  // have put there.
  co_await roster.read({layout.marks()}, options);
  post(roster, kFound, (date & ~kDiskBits) | used.to_ulong());
}

}  // namespace

bool needs_a_census(const Disks& disks, const Roster& roster) {
  const size_t most = kMostGroupsThatCheckAlone * disks.layout().grouping.group_size;
  return roster.live_ids().size() > most && disks.scheduler().defends("one-host-takes-the-census");
}

Task<bool> await_census(Disks& disks, Roster& roster, DiskSet used, Generation since) {
  Scheduler& scheduler = disks.scheduler();
  const Layout& layout = disks.layout();
  const auto until = [&](Generation date) {
    const Generation now = roster.clock().at(scheduler.now());
    return Duration(date - std::min(date, now));
  };
  // No census can succeed until each host has had time to renew.
  const Generation earliest = since + disks.timers().renew.count();
  // A date far ahead of this host's clock must not put it off for good.
  const auto is_due = [&] {
    const Duration rest = until(roster.board().marks().spare[kBegun] + kCensusEvery.count());
    return rest == 0us || rest > disks.timers().fence;
  };
  while (!is_covered(roster, used, since)) {
    if ((used & ~disks.usable()).any() && disks.is_majority(disks.usable())) co_return false;
    co_await scheduler.sleep(until(earliest) +
                             stagger(scheduler, roster.live_ids().size(), kLastTurn));
    co_await roster.read({layout.marks()}, From::kMajority);
    if (!is_covered(roster, used, since) && is_due()) co_await take_census(disks, roster, used);
  }
  // If the fleet's clocks have leapt, any peer's pulse tells this host's.
  Ranges ranges(layout.board());
  const std::span peers(roster.live_ids());
  add_rings(ranges, layout, peers.first(std::min<size_t>(peers.size(), 2)));
  co_await roster.read(std::move(ranges), {From::kWhole, Lane::kBallot, used});
  co_return true;
}

}  // namespace tenure
