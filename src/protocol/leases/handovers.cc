#include "protocol/leases/handovers.h"

#include <algorithm>
#include <set>

namespace tenure {
namespace {

// The giver's client usually closes its offer sooner than this, and then nothing need be read.
constexpr Duration kFirstLookAfter = 1s;
constexpr Duration kSlowestLook = 10s;
constexpr size_t kFewGivers = 64;

}  // namespace

Handovers::Handovers(Disks& disks, Roster& roster, Areas& areas, Membership& member)
    : disks_(disks),
      roster_(roster),
      areas_(areas),
      member_(member),
      scheduler_(disks.scheduler()) {
  // A predecessor's entries do not say whose offers it took, so it may have been anybody's.
  for (const Entry& entry : member.ledger().entries()) {
    Debt& debt = debts_[std::string(entry.lease)];
    debt.taken = entry.taken;
    for (const HostId id : roster.live_ids()) debt.givers[id];
  }
  tasks_.spawn(close_taken_offers());
  tasks_.spawn(settle_debts());
}

bool Handovers::enter(const Bid& bid, EntryState state) {
  const Generation generation = state == EntryState::kWaiting ? 0 : bid.generation;
  // A claim may win and its host die before it writes again, so the claim already says what it
  // takes.
  return member_.write(
      {bid.lease, state, generation, bid.ticket, std::max(taken(bid.lease), bid.presents)});
}

void Handovers::rest(const std::string& lease) {
  if (offers_.contains(lease)) {
    member_.write({lease, EntryState::kOffered, offer(lease), offer(lease), taken(lease)});
  } else if (debts_.contains(lease)) {
    member_.write({lease, EntryState::kSpent, 0, 0, taken(lease)});
  } else {
    member_.erase(lease);
  }
}

void Handovers::rest_unless_bidding(const std::string& lease) {
  const Entry* entry = member_.ledger().find(lease);
  if (entry == nullptr) return;
  if (entry->state == EntryState::kOffered || entry->state == EntryState::kSpent)
    return rest(lease);
  if (entry->state == EntryState::kHeld)
    member_.write({lease, entry->state, entry->generation, entry->ticket, taken(lease)});
}

void Handovers::open_offer(const std::string& lease, Generation generation) {
  offers_[lease] = generation;
  changed_.notify();
}

void Handovers::close_offer(const std::string& lease) {
  if (offers_.erase(lease) > 0) rest_unless_bidding(lease);
}

Generation Handovers::offer(const std::string& lease) const {
  const auto found = offers_.find(lease);
  return found != offers_.end() ? found->second : 0;
}

Generation Handovers::taken(const std::string& lease) const {
  const auto found = debts_.find(lease);
  return found != debts_.end() ? found->second.taken : 0;
}

void Handovers::note_taken(const Bid& bid) {
  Debt& debt = debts_[bid.lease];
  debt.taken = bid.presents;
  // Our own offer counts too: until its closing is on a majority, another host may see it open.
  if (offers_.erase(bid.lease) > 0) debt.givers[member_.id()].reset();
  for (const Outcome& offer : bid.offers) debt.givers[offer.host.id].reset();
  changed_.notify();
}

Task<> Handovers::close_taken_offers() {
  for (Duration rest = kFirstLookAfter;; rest = std::min(2 * rest, kSlowestLook)) {
    if (offers_.empty()) rest = kFirstLookAfter;
    co_await changed_.until([this] { return !offers_.empty(); });
    const std::map<std::string, Generation> before = offers_;
    co_await scheduler_.sleep(rest);
    const auto still_open = [this](const auto& old) { return offer(old.first) == old.second; };
    if (std::ranges::none_of(before, still_open)) {
      rest = kFirstLookAfter / 2;
      continue;
    }
    co_await roster_.read(disks_.layout().table(), From::kOne);
    for (const auto& old : before) {
      if (!still_open(old) || !co_await is_taken(old.first, old.second) || !still_open(old))
        continue;
      scheduler_.reached("handovers: closed an offer that was taken");
      close_offer(old.first);
      offer_closed_.notify();
    }
  }
}

Task<bool> Handovers::is_taken(const std::string& lease, Generation generation) {
  for (const HostId id :
       roster_.filters().matches(Filter::positions(LeaseKey::of(lease), EntryState::kSpent))) {
    const bool dead = !roster_.in_use(id);
    const std::shared_ptr<const Area> area = co_await areas_.read(id);
    const Entry* entry = area->find(lease);
    if (entry == nullptr || entry->taken < generation) continue;
    if (dead || entry->state != EntryState::kClaiming) co_return true;
  }
  co_return false;
}

Task<> Handovers::settle_debts() {
  const Layout& layout = disks_.layout();
  for (;;) {
    co_await changed_.until([this] { return !debts_.empty(); });
    co_await scheduler_.sleep(kFirstLookAfter);
    std::map<HostId, std::vector<std::string>> owed;
    for (const auto& [lease, debt] : debts_) {
      for (const auto& [giver, closed] : debt.givers) owed[giver].push_back(lease);
    }
    std::optional<Reading> table;
    if (owed.size() > kFewGivers) table = co_await roster_.read(layout.table(), From::kMajority);
    for (const auto& [giver, leases] : owed) {
      std::optional<Reading> own;
      if (!table) own = co_await roster_.read({layout.record(giver)}, From::kMajority);
      for (const std::string& lease : leases)
        co_await check_giver(lease, giver, table ? *table : *own);
    }
    for (auto debt = debts_.begin(); debt != debts_.end();) {
      if (!debt++->second.givers.empty()) continue;
      rest_unless_bidding(debts_.extract(std::prev(debt)).key());
    }
  }
}

// One disk may show an offer closed while a majority still shows it open.
Task<> Handovers::check_giver(const std::string& lease, HostId giver, const Reading& reading) {
  const Generation taken = debts_.at(lease).taken;
  if (!debts_.at(lease).givers.at(giver) && roster_.in_use(giver)) {
    Stamp closed_in = roster_.record(giver).stamp;
    if (roster_.filters().matches(giver,
                                  Filter::positions(LeaseKey::of(lease), EntryState::kHeld)) ||
        roster_.filters().matches(giver,
                                  Filter::positions(LeaseKey::of(lease), EntryState::kClaiming))) {
      const std::shared_ptr<const Area> area = co_await areas_.read(giver);
      const Entry* entry = area->find(lease);
      // A giver's claim may be a take-back, which leaves the offer open if it fails.
      const bool open = entry != nullptr &&
                        (entry->state == EntryState::kClaiming ||
                         (entry->state == EntryState::kOffered && entry->generation <= taken));
      if (open || !area->complete || !area->up_to_date || debts_.at(lease).taken != taken)
        co_return;
      closed_in = area->newest;
    }
    debts_.at(lease).givers.at(giver) = closed_in;
  }
  auto& givers = debts_.at(lease).givers;
  const SectorNo sector = disks_.layout().record(giver);
  if (!roster_.in_use(giver) || disks_.is_majority(reading.at_least(sector, *givers.at(giver))))
    givers.erase(giver);
}

}  // namespace tenure
