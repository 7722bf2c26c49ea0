#include "protocol/core/doubts.h"

#include "protocol/roster/rings.h"

namespace tenure {
namespace {

// A disk that is out counts as unheard: the host may have died before the vote.
bool shares_two_with_any_majority(const Disks& disks, DiskSet heard) {
  const size_t unheard = (disks.all() & ~heard).count();
  return unheard == 0 || unheard + 2 <= majority_of(disks.all().count());
}

}  // namespace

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
    const bool matters = bid.presents != 0 || (bid.drains() & ~roster_.drained(id)).any();
    const auto read = read_at_.find(id);
    return !matters || (read != read_at_.end() && read->second >= roster_.board().retired_at(id));
  });
  if (ids.empty()) co_return;
  std::ranges::sort(ids);
  Ranges ranges;
  add_records(add_notices(ranges, disks_.layout(), ids), disks_.layout(), ids);
  const Reading reading =
      co_await roster_.read(std::move(ranges), {From::kMajority, Lane::kBallot});
  for (const HostId id : ids) read_at_[id] = reading.started();
}

DiskSet Doubts::drain(const Bid& bid) {
  DiskSet undrained;
  for (const HostId id : hidden_from(bid)) undrained |= bid.drains() & ~roster_.drained(id);
  if (undrained.none()) return {};
  scheduler_.reached("doubts: a grant waited for a host that may be hidden");
  return disks_.drain_since(last_undrained_verdict(bid), undrained);
}

Time Doubts::last_undrained_verdict(const Bid& bid) const {
  Time last = kLongAgo;
  for (const HostId id : hidden_from(bid)) {
    if ((bid.drains() & ~roster_.drained(id)).any())
      last = std::max(last, roster_.board().retired_at(id));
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
// return does, even if an heir has written over the record there: see journal/bugs/A402.md.
bool Doubts::may_have_taken_the_offer(const Bid& bid) const {
  if (shares_two_with_any_majority(disks_, bid.sight.heard)) return false;
  const Generation offered = std::max(bid.presents, bid.offer_date);
  const auto outlived_it = [&](HostId id) {
    return roster_.clock().at(roster_.board().retired_at(id)) > offered;
  };
  return std::ranges::any_of(hidden_from(bid), outlived_it) &&
         scheduler_.defends("a-hidden-host-may-have-taken-an-offer");
}

}  // namespace tenure
