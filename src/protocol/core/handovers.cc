#include "protocol/core/handovers.h"

#include <algorithm>

#include "protocol/core/share_takers.h"

namespace tenure {
namespace {

// The giver's client usually closes its offer sooner than this, and then little need be read.
constexpr Duration kFirstLookAfter = 1s;
constexpr Duration kSlowestLook = 8s;
// An offer's date becomes a floor, which other hosts' guesses should still be above.
constexpr Duration kDateLag = 1s;

template <typename Value>
Value find_or_zero(const std::map<std::string, Value>& map, const std::string& lease) {
  const auto found = map.find(lease);
  return found != map.end() ? found->second : Value();
}

// Whether a giver that wrote to those disks has yet to be told that its offer is made.
bool is_ending(const StrayWrites::Strays* strays, DiskSet image_disks) {
  return strays != nullptr && (strays->undrained & image_disks).any();
}

NamedDisks with_strays(const NamedDisks& disks, const StrayWrites::Strays* strays) {
  return strays != nullptr ? disks | strays->image_disks : disks;
}

}  // namespace

Handovers::Handovers(Disks& disks, Roster& roster, Areas& areas, Membership& member,
                     const StrayWrites& strays, OnTaken on_taken)
    : disks_(disks),
      roster_(roster),
      areas_(areas),
      member_(member),
      strays_(strays),
      scheduler_(disks.scheduler()),
      on_taken_(std::move(on_taken)) {
  if (member.resumed()) {
    resume();
  } else {
    for (const Entry& inherited : member.ledger().entries())
      debts_.emplace(inherited.lease, inherited.taken);
    for (const auto& debt : debts_) note(debt.first);
  }
  tasks_.spawn(watch_offers());
  tasks_.spawn(settle_debts());
}

// An entry does not show these while it is a claim.
void Handovers::note(const std::string& lease) {
  Notebook& notebook = member_.notebook();
  const Offer open = offer(lease);
  if (open.generation == 0 && taken(lease) == 0)
    return notebook.erase(Notebook::Kind::kHandover, lease);
  notebook.put(Notebook::Kind::kHandover, lease, open.generation, taken(lease), open.user,
               open.drained, open.date, open.made, open.pid, open.tie);
}

void Handovers::resume() {
  for (auto [lease, noted] : member_.notebook().inherited(Notebook::Kind::kHandover)) {
    Offer open;
    Generation owed = 0;
    if (const Entry* entry = member_.ledger().find(lease)) open.pid = entry->pid;
    noted.get(open.generation, owed, open.user, open.drained, open.date, open.made, open.pid,
              open.tie);
    if (open.generation != 0) offers_[lease] = open;
    if (owed != 0) debts_[lease] = owed;
    scheduler_.reached(open.generation != 0 ? "resume: kept an offer"
                                            : "resume: kept a taken offer");
  }
}

bool Handovers::enter(const Bid& bid, Bid::Stage stage) {
  const bool in_line = stage <= Bid::Stage::kQueued;
  if (bid.joins != 0) {
    if (!in_line) add_image_disks(bid);
    return true;
  }
  const StrayWrites::Strays* strays = strays_.find(bid.lease);
  if (in_line && strays != nullptr) return false;
  const Offer open = offer(bid.lease);
  const bool covers = open.generation != 0 && !bid.found_offer;
  const Generation generation = in_line ? 0 : covers ? open.generation : bid.generation;
  // A claim may win and its host die before it writes again, so the claim says what it takes. But
  // the caller is not believed: the claim says so only once the ballot has found the offer.
  const Generation takes = bid.found_offer ? bid.presents : 0;
  const bool has_value = !in_line && !bid.value.empty();
  Entry entry{
      bid.lease, bid.state_at(stage), generation, bid.ticket, std::max(taken(bid.lease), takes),
      has_value};
  if (stage == Bid::Stage::kWon) entry.phase = Phase::kTaking;
  if (covers) entry.covers = is_ending(strays, open.drained) ? Covers::kEnding : Covers::kOffer;
  entry.pid = covers ? open.pid : bid.pid;
  // It also answers for the entry that it replaces. A giver may be writing still: see Ward.
  entry.name_disks(with_strays(NamedDisks{bid.image_disks} | NamedDisks{open.drained}, strays));
  if (!member_.write(entry)) return false;
  return !has_value || member_.write({.lease = bid.lease,
                                      .state = EntryState::kValue,
                                      .generation = generation,
                                      .ticket = bid.ticket,
                                      .value = bid.value});
}

void Handovers::add_image_disks(const Bid& reader) {
  Entry entry = *member_.ledger().find(reader.lease);
  const NamedDisks named = entry.named_disks() | NamedDisks{reader.image_disks};
  if (named == entry.named_disks()) return;
  entry.name_disks(named);
  member_.write(entry);
}

void Handovers::rest(const std::string& lease) {
  const StrayWrites::Strays* strays = strays_.find(lease);
  const Offer open = offer(lease);
  if (strays != nullptr && open.generation != 0) {
    // An offer cannot tell a presenter of earlier holders' writes, so until they have ended it
    // shows as a holding, and only this host can take it.
    const bool ending = is_ending(strays, open.drained);
    const NamedDisks named = with_strays({open.drained}, strays);
    const Entry* old = member_.ledger().find(lease);
    member_.write({.lease = lease,
                   .state = EntryState::kHeld,
                   .generation = open.generation,
                   .ticket = open.generation,
                   .taken = taken(lease),
                   .has_value = ending && old != nullptr && old->is_holding() && old->has_value,
                   .phase = Phase::kEnding,
                   .image_disks = named.all,
                   .pid = open.pid,
                   .covers = ending ? Covers::kNothing : Covers::kOffer,
                   .disputed = named.disputed});
  } else if (strays != nullptr) {
    member_.write({.lease = lease,
                   .state = strays->holder.shared ? EntryState::kSharing : EntryState::kHeld,
                   .generation = strays->holder.generation,
                   .ticket = strays->holder.generation,
                   .taken = taken(lease),
                   .phase = Phase::kAbandoned,
                   .image_disks = strays->image_disks.all,
                   .pid = strays->holder.pid,
                   .undrained = strays->undrained,
                   .connected = strays->connected,
                   .disputed = strays->image_disks.disputed});
  } else if (open.generation != 0) {
    member_.write({.lease = lease,
                   .state = EntryState::kOffered,
                   .generation = open.generation,
                   .ticket = std::max(open.generation, open.date),
                   .taken = taken(lease),
                   .offered_by = open.user,
                   .drained = open.drained,
                   .image_disks = open.drained,
                   .pid = open.pid,
                   .clean = open.clean,
                   .tie = open.tie});
  } else if (debts_.contains(lease)) {
    member_.write({lease, EntryState::kSpent, 0, 0, taken(lease)});
  } else {
    member_.erase(lease);
  }
}

// A writer passes an abandoned share on one disk's word. By then every later reader must see that
// the share has ended.
Task<> Handovers::warn_readers(const std::string& lease) {
  Entry entry = *member_.ledger().find(lease);
  if (!entry.is_share() || entry.is_abandoned()) co_return;
  entry.phase = Phase::kEnding;
  member_.write(entry);
  co_await member_.mirror().await_durable(member_.mirror().newest());
}

void Handovers::open_offer(const std::string& lease, Offer offer) {
  offer.date = roster_.clock().next();
  offer.date -= std::min<Generation>(offer.date, kDateLag.count());
  offer.made = scheduler_.now();
  offer.pid = member_.ledger().find(lease)->pid;
  offers_[lease] = offer;
  note(lease);
  changed_.notify();
}

// Others act on one disk's word that the entry is gone. By then no majority may show the offer.
Task<> Handovers::close_offer(const std::string& lease) {
  const Offer closed = offers_.extract(lease).mapped();
  note(lease);
  Entry entry{lease, EntryState::kClosing, closed.generation, closed.generation, taken(lease)};
  entry.name_disks(with_strays({closed.drained}, strays_.find(lease)));
  member_.write(entry);
  co_await member_.mirror().await_durable(member_.mirror().newest());
}

Handovers::Offer Handovers::offer(const std::string& lease) const {
  return find_or_zero(offers_, lease);
}

std::optional<Outcome> Handovers::check_own_share(const Bid& bid) const {
  const Entry& entry = *member_.ledger().find(bid.lease);
  if (!entry.is_open_offer())
    return Outcome{Outcome::Kind::kHeld, member_.as_holder(bid.presents, true)};
  if (!ShareTakers{entry.offered_by}.include(bid.user)) return Outcome{Outcome::Kind::kForbidden};
  return std::nullopt;
}

Generation Handovers::taken(const std::string& lease) const { return find_or_zero(debts_, lease); }

void Handovers::grant(const Bid& bid) {
  if (bid.takes_offer()) {
    scheduler_.reached("handovers: a presenter won");
    // An offer of our own is safely closed: the claim that replaced it is durable.
    offers_.erase(bid.lease);
    debts_[bid.lease] = bid.presents;
    givers_[bid.lease] = bid.sight;
    note(bid.lease);
    changed_.notify();
  }
  if (bid.joins != 0) return;
  Entry entry = *member_.ledger().find(bid.lease);
  entry.state = bid.state_at(Bid::Stage::kWon);
  entry.phase = Phase::kGranted;
  entry.taken = taken(bid.lease);  // A debt may have been settled during the claim.
  member_.write(entry);
  // A busy array gains by each write less. But a name's past holders must not pile up as suspects.
  if (bid.sight.crowded && bid.sight.suspects == std::vector<HostId>())
    member_.let_slot_linger(bid.lease);
}

Task<> Handovers::watch_offers() {
  for (Duration rest = kFirstLookAfter;;) {
    co_await changed_.until([this] { return !offers_.empty(); });
    std::map<std::string, Offer> old = offers_;
    co_await scheduler_.sleep(rest);
    std::erase_if(
        old, [this](const auto& o) { return offer(o.first).generation != o.second.generation; });
    rest = old.empty() ? kFirstLookAfter : std::min(2 * rest, kSlowestLook);
    std::vector<Task<>> looks;
    looks.reserve(old.size());
    for (const auto& [lease, open] : old) looks.push_back(look_at_offer(lease, open.generation));
    co_await run_together(scheduler_, std::move(looks));
  }
}

Task<> Handovers::look_at_offer(std::string lease, Generation generation) {
  if (!co_await is_taken(lease, generation)) co_return;
  scheduler_.reached("handovers: closed an offer that was taken");
  on_taken_(lease, generation);
}

Task<bool> Handovers::is_taken(const std::string& lease, Generation generation) {
  static constexpr std::array kSpent{EntryState::kSpent};
  const LeaseKey key = LeaseKey::of(lease);
  const Sight sight =
      co_await areas_.finder().find({.key = key, .readers = false, .waiters = false});
  for (const HostId id : co_await areas_.sifted(key, kSpent, 0, sight)) {
    const bool dead = !roster_.in_use(id);
    const std::shared_ptr<const Area> area = co_await areas_.read(id, key);
    const Entry* entry = area->find(lease);
    if (entry == nullptr || entry->taken < generation) continue;
    if (dead || entry->state != EntryState::kClaiming) co_return true;
  }
  co_return co_await roster_.strays().has_taken(lease, generation);
}

// The ballot that took an offer found every giver that matters. For older debts, the table does.
Task<> Handovers::settle_debts() {
  if (!debts_.empty()) co_await prove_records(disks_, roster_, disks_.layout().table());
  for (;;) {
    co_await changed_.until([this] { return !debts_.empty(); });
    const Generations old = debts_;
    co_await scheduler_.sleep(kFirstLookAfter);
    std::set<HostId> givers;
    for (const auto& [lease, generation] : old) {
      for (const HostId giver : co_await givers_of(lease)) givers.insert(giver);
    }
    std::set<HostId> dead;
    for (const HostId giver : givers) {
      if (!roster_.in_use(giver)) dead.insert(giver);
      co_await areas_.refresh(giver);
    }
    // Our record's clock tells presenters of a death: see OfferCheck::doubt_about.
    if (!dead.empty()) co_await member_.mirror().await_durable(member_.mirror().touch());
    for (const auto& [lease, generation] : old) {
      bool open = false;
      for (const HostId giver : co_await givers_of(lease))
        open = open || (!dead.contains(giver) && co_await may_offer(giver, lease, generation));
      if (!open && taken(lease) == generation) forget_debt(lease);
    }
  }
}

Task<std::vector<HostId>> Handovers::givers_of(const std::string& lease) {
  std::vector<HostId> givers = co_await areas_.sifted(LeaseKey::of(lease), kExclusiveStates,
                                                      member_.id(), find_or_zero(givers_, lease));
  std::erase(givers, member_.id());
  co_return givers;
}

// A claim may be a take-back, which leaves the offer open if it fails.
Task<bool> Handovers::may_offer(HostId giver, const std::string& lease, Generation up_to) {
  const std::shared_ptr<const Area> area = co_await areas_.read(giver, LeaseKey::of(lease));
  if (!area->complete || !area->up_to_date) co_return true;
  const Entry* entry = area->find(lease);
  if (entry == nullptr || entry->generation == 0 || entry->is_a_readers() || entry->is_abandoned())
    co_return false;
  co_return entry->state == EntryState::kClaiming || entry->generation <= up_to;
}

void Handovers::forget_debt(const std::string& lease) {
  // A presenter that passes this host by its page reads no record, and so no clock.
  if (disks_.layout().has_cache() && scheduler_.defends("dead-giver-raises-floor"))
    member_.raise_floor(roster_.clock().next());
  givers_.erase(lease);
  debts_.erase(lease);
  note(lease);
  Entry entry = *member_.ledger().find(lease);
  if (entry.state == EntryState::kSpent) return member_.erase(lease);
  // A claim says what it takes, and its bid writes the entry again anyway.
  if (entry.state == EntryState::kClaiming) return;
  entry.taken = 0;
  member_.write(entry);
}

}  // namespace tenure
