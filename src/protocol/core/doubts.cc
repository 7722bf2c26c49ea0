#include "protocol/core/doubts.h"

#include "protocol/core/drain_duties.h"
#include "protocol/io/pulses.h"
#include "protocol/roster/leave_dates.h"
#include "protocol/roster/rings.h"

namespace tenure {
namespace {

// A disk that is out counts as unheard: the host may have died before the vote.
bool shares_two_with_any_majority(const Disks& disks, DiskSet heard) {
  const size_t unheard = (disks.all() & ~heard).count();
  return unheard == 0 || unheard + 2 <= majority_of(disks.all().count());
}

bool has_its_pulse(const Roster& roster, HostId id) {
  return roster.pulse(id).stamp.incarnation() == roster.incarnation(id);
}

// Whether this host's own pulses show that no long rollback of those disks has hidden a grant from
// after that date. Without leave, such a claim would have had to ripen before the rollback.
bool has_watched_since(const Disks& disks, const Roster& roster, DiskSet heard, Generation date) {
  if (!roster.own_pulses()) return false;
  const Time now = disks.scheduler().now();
  const Generation today = roster.clock().at(now);
  const Time then = now - Duration(today - std::min(today, date));
  const Duration ripe = time_to_ripen(disks.timers());
  return std::ranges::all_of(places_in(heard), [&](size_t place) {
    const bool had_leave = leave_lasted_until(disks, roster, DiskSet(heard).reset(place)) >= then;
    return roster.own_pulses()->watch(place).unsure_until(kNever, now, disks) <
           (had_leave ? then - ripe : then + ripe);
  });
}

// Whether a dead host can have had a grant that is hidden from those disks after that date. The
// board does not date a verdict, and this daemon may have read it long afterwards.
bool may_have_acted_after(const Disks& disks, const Roster& roster, HostId id, DiskSet heard,
                          Generation date) {
  if (roster.clock().at(roster.board().retired_at(id)) <= date) return false;
  if (!has_its_pulse(roster, id) || !disks.scheduler().defends("an-old-doubt-spares-new-offers"))
    return true;
  // A short rollback hides only a grant under leave. Either it hides the next pulse too, or none
  // was sent, and that leave ran out once the host was late.
  const Timers& timers = disks.timers();
  const Duration briefly = timers.renew + std::max(time_to_ripen(timers), 1s + kLeaveLasts);
  // The giver, which is running, would have caught a long one of over a fence time.
  const Duration unseen = has_watched_since(disks, roster, heard, date)
                              ? briefly
                              : 2 * disks.longest_span().fence_with_drift();
  return std::max(roster.pulse(id).clock, roster.board()[id].highest) + unseen.count() > date;
}

}  // namespace

// Release 0.5.0 goes by a host's last pulse, and its verdicts say nothing. Its hosts are given no
// more doubt than that, or any death beside a dead array would count after the upgrade.
DiskSet undrained_in_doubt(const Disks& disks, const Roster& roster, HostId id) {
  const Pulse& pulse = roster.pulse(id);
  const bool ran_an_older_release = !roster.in_use(id) && has_its_pulse(roster, id) &&
                                    pulse.boot == 0 && pulse.reach &&
                                    disks.scheduler().defends("an-older-hosts-word-counts");
  return (ran_an_older_release ? pulse.reach->answering : disks.all()) & disks.all() &
         ~roster.drained(id);
}

std::vector<HostId> hosts_in_doubt(const Disks& disks, const Roster& roster, DiskSet heard) {
  const Scheduler& scheduler = disks.scheduler();
  if (!scheduler.defends("a-hidden-holder-is-drained") || !scheduler.defends("claims-ripen"))
    return {};
  const bool heard_enough = shares_two_with_any_majority(disks, heard);
  std::vector<HostId> ids;
  for (const HostId id : roster.board().doubted()) {
    if (id > roster.size()) break;
    const bool is_overwritten = roster.in_use(id) && scheduler.defends("a-doubt-outlasts-an-heir");
    // Release 0.5.0 gave these verdicts. They are on IDs that have had nothing to hide.
    const Record& record = roster.record(id);
    const bool is_bare =
        roster.is_only_a_lost_claim(id) || (record.left && record.stamp.epoch == 1);
    if (!is_bare && (is_overwritten || (!heard_enough && !roster.in_use(id)))) ids.push_back(id);
  }
  if (heard_enough || !scheduler.defends("a-verdict-shows-a-lost-record")) return ids;
  // The judge saw a later record than this host's disks have.
  for (const HostId id : roster.hidden().behind_the_board()) {
    if (!roster.in_use(id) && roster.board()[id].saw_every_grant) ids.push_back(id);
  }
  return ids;
}

Task<> Doubts::read_up(const Bid& bid) {
  std::vector<HostId> ids = hidden_from(bid);
  std::erase_if(ids, [&](HostId id) {
    const bool matters = may_have_taken(bid, id) || owed(bid, id).any();
    const auto read = read_at_.find(id);
    return !matters || (read != read_at_.end() && read->second >= roster_.board().retired_at(id));
  });
  if (ids.empty()) co_return;
  std::ranges::sort(ids);
  const Layout& layout = disks_.layout();
  Ranges ranges;
  add_rings(add_records(add_notices(ranges, layout, ids), layout, ids), layout, ids, 2);
  const Reading reading =
      co_await roster_.read(std::move(ranges), {From::kMajority, Lane::kBallot});
  for (const HostId id : ids) read_at_[id] = reading.started();
}

// A hidden holder wrote to the same image as any earlier one whose entry says where that is. A
// taker that names its disks knows better, as the image may have moved since.
DiskSet Doubts::owed(const Bid& bid, HostId id) const {
  DiskSet image;
  for (const EarlierWriter& writer : bid.writers)
    image |= must_drain(writer.image_disks, bid.image_disks);
  const bool is_mapped = bid.image_disks != disks_.all();
  if (is_mapped || image.none() || !scheduler_.defends("a-known-image-narrows-a-doubt"))
    image = bid.image_disks;
  return bid.drains() & image & undrained_in_doubt(disks_, roster_, id);
}

DiskSet Doubts::drain(const Bid& bid) {
  DiskSet undrained;
  for (const HostId id : hidden_from(bid)) undrained |= owed(bid, id);
  if (undrained.none()) return {};
  scheduler_.reached("doubts: a grant waited for a host that may be hidden");
  return disks_.drain_since(last_undrained_verdict(bid), undrained);
}

Time Doubts::last_undrained_verdict(const Bid& bid) const {
  Time last = kLongAgo;
  for (const HostId id : hidden_from(bid)) {
    if (owed(bid, id).any()) last = std::max(last, roster_.board().retired_at(id));
  }
  return last;
}

std::optional<Outcome> Doubts::undrained(const Bid& bid, DiskSet awaits) {
  const DiskSet undrained = drain(bid);
  if ((undrained & ~awaits).none()) return std::nullopt;
  return Outcome{.kind = Outcome::Kind::kUndrained,
                 .undrained = undrained,
                 .checks_since = last_undrained_verdict(bid),
                 .unmapped = true,
                 .blind = true};
}

// No drain ends this doubt, as the image may have changed under the giver. Only the missing disk's
// return does. The ID gets no heir meanwhile: see read_predecessor.
bool Doubts::may_have_taken(const Bid& bid, HostId id) const {
  return bid.takes_offer() && !roster_.in_use(id) &&
         !shares_two_with_any_majority(disks_, bid.sight.heard) &&
         may_have_acted_after(disks_, roster_, id, bid.sight.heard,
                              std::max(bid.presents, bid.offer_date));
}

bool Doubts::may_have_taken_the_offer(const Bid& bid) const {
  return std::ranges::any_of(hidden_from(bid),
                             [&](HostId id) { return may_have_taken(bid, id); }) &&
         scheduler_.defends("a-hidden-host-may-have-taken-an-offer");
}

}  // namespace tenure
