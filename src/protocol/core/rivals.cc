#include "protocol/core/rivals.h"

#include <algorithm>

#include "protocol/layout/cohorts.h"

namespace tenure {
namespace {

using Kind = Outcome::Kind;

constexpr std::array kSuspectStates{EntryState::kHeld, EntryState::kClaiming, EntryState::kSpent,
                                    EntryState::kSharing, EntryState::kClaimingShare};
constexpr size_t kReadersStates = 2;  // The last so many.
constexpr size_t kMostWaitersRead = 48;
constexpr size_t kWaitersReadAtOnce = 12;
constexpr size_t kCohortsSought = 256;  // On each side of a bid's own.
// A fuller filter would match some cohort by chance.
constexpr double kMostFalseCohorts = 0.25 / kCohortsSought;

// Readers are no rivals of a reader, but a dead one may still matter. A writer that came after it
// drained only for its own image disks, and left no trace. So a later reader drains for the dead
// one too.
std::span<const EntryState> suspect_states(const Bid& bid, bool may_be_dead) {
  const bool all = !bid.shared || (may_be_dead && bid.drains().any());
  return std::span(kSuspectStates).first(kSuspectStates.size() - (all ? 0 : kReadersStates));
}

// Whether the area is exactly the one that its record names. An older one may be an earlier
// holder's of that ID. A newer one may no longer say that its host took an offer, for a reason that
// only the newer record gives.
bool matches_its_record(const Area& area) {
  return area.complete && area.up_to_date && area.newest == area.as_of;
}

// Takes out of `ids` the waiters whose filters show that they are of another cohort than the bid.
// Returns those that were earlier, the nearest first.
std::vector<Outcome> take_dated(const Roster& roster, const Bid& bid, std::vector<HostId>& ids) {
  std::vector<HostId> sought = ids;
  const Filter::Positions own = waiting_since(bid.key, cohort_of(bid.ticket));
  std::erase_if(sought, [&](HostId id) {
    const Filter& filter = roster.record(id).filter;
    return filter.matches(own) || filter.false_match_rate() > kMostFalseCohorts;
  });
  std::vector<Outcome> earlier;
  for (size_t away = 1; away <= kCohortsSought && !sought.empty(); ++away) {
    const Generation gap = away * kTicketsInACohort;
    for (const Generation ticket : {bid.ticket - gap, bid.ticket + gap}) {
      const Filter::Positions then = waiting_since(bid.key, cohort_of(ticket));
      std::erase_if(sought, [&](HostId id) {
        const Record& record = roster.record(id);
        if (!record.filter.matches(then)) return false;
        std::erase(ids, id);
        if (ticket > bid.ticket) return true;
        earlier.push_back({.kind = Kind::kQueued,
                           .host = {id, record.stamp.epoch, record.host_name},
                           .seen = record.stamp,
                           .ticket = ticket,
                           .changes = record.changes,
                           .state = EntryState::kWaiting,
                           .by_cohort = true});
        return true;
      });
    }
  }
  return earlier;
}

}  // namespace

Task<> Rivals::sift(const Bid& bid) {
  co_await areas_.sifted(bid.key, suspect_states(bid, true), own_id_, bid.sight);
}

void Rivals::sift_ahead(const Bid& bid) {
  areas_.sift_ahead(bid.key, showing(bid, {EntryState::kHeld}));
}

std::vector<HostId> Rivals::suspects_of(const Bid& bid) const {
  std::vector<HostId> ids = areas_.pages().showing(bid.key, suspect_states(bid, true), bid.sight);
  if (bid.shared) std::erase_if(ids, [&](HostId id) { return !is_suspect(bid, id); });
  sort_suspects(bid, ids);
  return ids;
}

bool Rivals::is_suspect(const Bid& bid, HostId id) const {
  const bool covers_the_dead = !roster_.in_use(id) || roster_.record(id).inherited;
  const bool undrained = covers_the_dead && (bid.drains() & ~roster_.drained(id)).any();
  return std::ranges::any_of(suspect_states(bid, undrained), [&](EntryState state) {
    return areas_.pages().may_show(id, bid.key, state);
  });
}

bool Rivals::may_have_held(const Bid& bid, const Filter& filter) const {
  return std::ranges::any_of(suspect_states(bid, true),
                             [&](EntryState state) { return filter.matches(bid.as(state)); });
}

void Rivals::sort_suspects(const Bid& bid, std::vector<HostId>& ids) const {
  if (ids.size() < 2) return;
  const Filter::Positions held = bid.as(EntryState::kHeld);
  const Filter::Positions sharing = bid.as(EntryState::kSharing);
  std::vector<std::tuple<bool, uint64_t, HostId>> ranked;
  for (const HostId id : ids) {
    const Filter& filter = roster_.record(id).filter;
    const bool likely_holds = (filter.matches(held) || (!bid.shared && filter.matches(sharing))) &&
                              filter.false_match_rate() * roster_.size() < 1;
    ranked.emplace_back(!likely_holds, areas_.order(id), id);
  }
  std::ranges::sort(ranked);
  std::ranges::transform(ranked, ids.begin(), [](const auto& host) { return std::get<2>(host); });
}

std::vector<HostId> Rivals::showing(const Bid& bid,
                                    std::initializer_list<EntryState> states) const {
  std::vector<HostId> ids;
  for (const EntryState state : states) {
    std::ranges::copy_if(areas_.pages().showing(bid.key, {&state, 1}, bid.sight),
                         std::back_inserter(ids), [this](HostId id) { return is_other(id); });
  }
  return ids;
}

bool Rivals::may_have_taken(const Bid& bid, HostId id) const {
  return bid.takes_offer() && areas_.pages().may_show(id, bid.key, EntryState::kSpent);
}

// In waves that double: the more hosts have been passed, the more are likely to be needed.
void Rivals::read_ahead(const Bid& bid, std::span<const HostId> ids, size_t seen) {
  if (!std::has_single_bit(seen)) return;
  for (const HostId id : ids.first(std::min(ids.size(), 4 * seen))) {
    if (is_other(id)) areas_.prefetch(id, bid.key);
  }
}

Outcome Rivals::describe(HostId id, const Area& area, const Entry* entry) const {
  Outcome rival{.kind = Kind::kContended,
                .host = {id, area.as_of.epoch, roster_.record(id).host_name},
                .seen = area.as_of,
                .changes = area.changes};
  if (entry == nullptr) return rival;
  if (entry->is_holding() || entry->is_share()) rival.kind = Kind::kHeld;
  if (entry->state == EntryState::kOffered) rival.kind = Kind::kOffered;
  rival.host.generation = entry->generation;
  rival.host.shared = entry->is_a_readers();
  rival.ticket = entry->ticket;
  rival.host.pid = entry->pid;
  rival.state = entry->state;
  rival.phase = entry->phase;
  return rival;
}

Task<std::optional<Outcome>> Rivals::examine(Bid& bid, HostId id) {
  if (id == own_id_) co_return std::nullopt;
  const std::shared_ptr<const Area> area = co_await areas_.read(id, bid.key);
  const Outcome unread = describe(id, *area);
  if (!area->complete || area->as_of.epoch != roster_.record(id).stamp.epoch) {
    scheduler_.reached("ballots: a suspect's area could not be read");
    co_return unread;
  }
  // An area that is behind its record on every disk may have lost a grant.
  if (!area->up_to_date) co_return unread;
  bid.must_exceed = std::max(bid.must_exceed, area->floor);
  const Entry* entry = area->find(bid.lease);
  const Generation taken = entry != nullptr ? entry->taken : 0;
  if (taken == 0 && may_have_taken(bid, id) && !matches_its_record(*area)) co_return unread;
  if (entry == nullptr) co_return std::nullopt;
  if (entry->state != EntryState::kClaiming) bid.taken = std::max(bid.taken, taken);
  if (entry->is_in_line() || entry->state == EntryState::kSpent) co_return std::nullopt;
  if (bid.shared && entry->is_a_readers() && bid.drains().none()) co_return std::nullopt;
  Outcome rival = describe(id, *area, entry);
  if (bid.shared && entry->is_a_readers())
    co_return entry->has_ended() ? duties_.note_abandoned(bid, std::move(rival), *entry)
                                 : std::nullopt;
  if (entry->is_abandoned() && (bid.presents == 0 || entry->generation < bid.presents)) {
    bid.must_exceed = std::max(bid.must_exceed, entry->generation);
    co_return duties_.note_abandoned(bid, std::move(rival), *entry);
  }
  if (bid.presents == 0 || rival.kind == Kind::kContended) co_return rival;

  // If the generation presented proves to be on offer, all earlier holdings have ended.
  if (entry->generation < bid.presents) co_return std::nullopt;
  if (entry->generation > bid.presents || bid.shared || entry->is_share() || entry->is_abandoned())
    rival.kind = Kind::kOutdated;
  if (rival.kind != Kind::kOffered) co_return rival;
  if (!may_take(bid.user, entry->offered_by)) co_return Outcome{Kind::kForbidden};
  bid.giver = id;
  bid.offer_date = entry->ticket;
  bid.offer_is_clean = entry->clean;
  bid.drained = entry->drained;
  co_return std::nullopt;
}

std::vector<HostId> Rivals::contenders(const Bid& bid) const {
  std::vector<HostId> ids = showing(bid, {EntryState::kWaiting, EntryState::kClaiming});
  if (!bid.shared) {
    std::ranges::copy(showing(bid, {EntryState::kAwaitingShare, EntryState::kClaimingShare}),
                      std::back_inserter(ids));
  }
  // In a long queue, those that last wrote about when the bid asked are likely to be next to it.
  std::ranges::sort(ids, {}, [&](HostId id) {
    const Generation wrote = roster_.record(id).highest;
    return std::pair(std::max(wrote, bid.ticket) - std::min(wrote, bid.ticket), id);
  });
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

// If a place cost a read for every waiter, a line that had grown long would never shrink. So in a
// long one, only those that may be just ahead are read.
Task<std::vector<Outcome>> Rivals::line_ahead(Bid& bid) {
  co_await areas_.sift(bid.key, contenders(bid));
  std::vector<HostId> ids = contenders(bid);
  std::erase_if(ids, [&](HostId id) { return bid.behind.contains(id); });
  std::vector<Outcome> earlier;
  if (!bid.shared && ids.size() > kWaitersReadAtOnce && scheduler_.defends("line-goes-by-cohorts"))
    earlier = take_dated(roster_, bid, ids);
  bid.unread = 0;
  std::vector<Outcome> line = co_await read_waiters(bid, std::move(ids));
  auto next = earlier.begin();
  while (next != earlier.end() &&
         (line.empty() || cohort_of(line.front().ticket) <= cohort_of(next->ticket))) {
    std::vector<HostId> together;
    for (const Generation ticket = next->ticket; next != earlier.end() && next->ticket == ticket;)
      together.push_back((next++)->host.id);
    std::ranges::move(co_await read_waiters(bid, std::move(together)), std::back_inserter(line));
    std::ranges::sort(line, std::greater(), &Outcome::seniority);
  }
  if (next != earlier.end()) scheduler_.reached("contention: placed waiters by their cohorts");
  line.insert(line.end(), next, earlier.end());
  std::ranges::sort(line, std::greater(), &Outcome::seniority);
  co_return line;
}

// Those of them that are ahead of the bid, the nearest first.
Task<std::vector<Outcome>> Rivals::read_waiters(Bid& bid, std::vector<HostId> ids) {
  const size_t most = std::min(ids.size(), kMostWaitersRead);
  bid.unread += ids.size() - most;
  ids.resize(most);
  std::vector<Outcome> line;
  for (size_t next = 0; next < ids.size(); ++next) {
    const HostId id = ids[next];
    for (size_t i = next; i < std::min(ids.size(), next + kWaitersReadAtOnce); ++i)
      areas_.prefetch(ids[i], bid.key);
    const std::shared_ptr<const Area> area = co_await areas_.read(id, bid.key);
    const Entry* entry = area->find(bid.lease);
    if (entry == nullptr || entry->state == EntryState::kSpent || entry->is_offer()) continue;
    if (entry->state == EntryState::kAwaitingDrain || entry->is_abandoned()) continue;
    // A reader defers for as long as it takes, so it must not do so to a leftover.
    if (bid.shared && (entry->is_a_readers() || !area->up_to_date)) continue;
    Outcome waiter = describe(id, *area, entry);
    waiter.kind = Kind::kQueued;
    if (waiter.seniority() < std::pair(bid.ticket, own_id_)) {
      line.push_back(std::move(waiter));
    } else {
      bid.behind.insert(id);
    }
  }
  std::ranges::sort(line, std::greater(), &Outcome::seniority);
  co_return line;
}

}  // namespace tenure
