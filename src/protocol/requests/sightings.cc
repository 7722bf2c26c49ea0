#include "protocol/requests/sightings.h"

#include <algorithm>
#include <limits>
#include <set>

#include "protocol/requests/directory.h"

namespace tenure {
namespace {

constexpr std::array kStatesSeen{EntryState::kHeld, EntryState::kClaiming, EntryState::kSpent};

bool names_a_holder(const Entry& entry) {
  return entry.state == EntryState::kOffered ||
         (entry.state == EntryState::kHeld && !entry.is_undecided() && !entry.is_abandoned());
}

// A presenter's claim on the giver's host takes the place of the offer, which is there again if the
// claim fails. One that has won says which offer it takes.
bool may_hide_offer(const Entry& entry, Generation offered) {
  return entry.is_claim() || (entry.is_undecided() && entry.taken == offered);
}

}  // namespace

Sightings::Sightings(Roster& roster, Areas& areas, Poller& poller, NewestTerms& told,
                     const std::string& lease)
    : roster_(roster),
      areas_(areas),
      poller_(poller),
      told_(told),
      key_(LeaseKey::of(lease)),
      status_{lease} {}

bool Sightings::is_sure() const {
  return !behind_ && std::ranges::none_of(hosts_, [this](const auto& host) {
    const auto& [id, sighting] = host;
    if (!status_.holder) return sighting.unread || sighting.claims;
    return sighting.unread && id == status_.holder->id;
  });
}

Task<> Sightings::search() {
  sight_ = co_await areas_.finder().find({.key = key_, .readers = false, .waiters = false});
}

Task<bool> Sightings::update(std::vector<HostId> ringers) {
  for (const HostId id : ringers) {
    if (!sight_.includes(id))
      sight_.suspects->insert(std::ranges::lower_bound(*sight_.suspects, id), id);
  }
  const std::vector<HostId> shown = co_await areas_.sifted(key_, kStatesSeen, 0, sight_);
  if (roster_.strays().holder_of({&status_.lease, 1})) co_return false;
  std::set<HostId> ids(shown.begin(), shown.end());
  // A record from before the area that showed a holder cannot show that it has gone.
  for (const auto& [id, sighting] : hosts_) {
    if (sighting.status.holder && roster_.record(id).stamp < sighting.newest) ids.insert(id);
  }
  std::erase_if(ids, [this](HostId id) { return !roster_.in_use(id); });
  std::erase_if(hosts_, [&](const auto& host) { return !ids.contains(host.first); });
  bool settled = true;
  for (const HostId id : ids) {
    Sighting& sighting = hosts_[id];
    const Record& record = roster_.record(id);
    if (sighting.read_for == std::pair(record.stamp.epoch, record.changes)) continue;
    sighting.unread = !co_await read(id, sighting);
    if (!sighting.unread) continue;
    settled = false;
    if (!sighting.polled) sighting.polled.emplace(poller_, id, Poller::Pace::kQuick);
  }
  if (std::ranges::any_of(hosts_, [](const auto& host) { return host.second.status.offered; }))
    co_await heed_dead_takers(shown);
  conclude();
  told_.raise(status_.lease, newest_);
  co_return settled && !behind_;
}

Task<bool> Sightings::read(HostId id, Sighting& sighting) {
  const std::shared_ptr<const Area> area = co_await areas_.read(id);
  if (!area->complete || !area->up_to_date) co_return false;
  // An earlier read may have come from a disk that was ahead of this one.
  if (area->newest < sighting.newest) co_return false;
  const Entry* entry = area->find(status_.lease);
  const bool holds = entry != nullptr && names_a_holder(*entry);
  const Entry* value = holds ? find_value(area->entries, *entry) : nullptr;
  if (holds && entry->has_value && value == nullptr) co_return false;

  sighting.read_for = {area->as_of.epoch, area->changes};
  sighting.newest = area->newest;
  sighting.claims = entry != nullptr && entry->is_undecided();
  if (const std::optional<Holder>& last = sighting.status.holder;
      last && entry != nullptr && may_hide_offer(*entry, last->generation))
    co_return true;
  // A claimant is polled quickly only until it has won.
  if (holds && !sighting.status.holder) sighting.polled.reset();
  sighting.status = {status_.lease};
  sighting.published = value != nullptr ? value->ticket : 0;
  if (holds) {
    sighting.status.holder = {
        id, area->as_of.epoch, roster_.record(id).host_name, entry->generation, false, entry->pid};
    sighting.status.offered = entry->is_offer() || entry->covers == Covers::kOffer;
    sighting.status.state =
        sighting.status.offered ? LeaseStatus::State::kOffered : LeaseStatus::State::kHeld;
    if (value != nullptr) sighting.status.value = value->value;
  }
  // Whoever took an offer has had a later generation, even if this host never saw it.
  if (entry != nullptr && !entry->is_undecided() && entry->taken != 0)
    newest_ = std::max(newest_, {entry->taken + 1});
  if (!holds && (entry == nullptr || !entry->is_undecided() || entry->is_a_readers())) {
    sighting.polled.reset();
  } else if (!sighting.polled) {
    sighting.polled.emplace(poller_, id, holds ? Poller::Pace::kSlow : Poller::Pace::kQuick);
  }
  co_return true;
}

// An offer stays open after it is taken if its giver has died, until that one's verdict.
Task<> Sightings::heed_dead_takers(const std::vector<HostId>& ids) {
  for (const HostId id : ids) {
    if (roster_.in_use(id) || !roster_.record(id).filter.may_have(EntryState::kSpent)) continue;
    const std::shared_ptr<const Area> area = co_await areas_.read(id);
    const Entry* entry = area->find(status_.lease);
    if (entry != nullptr && entry->taken != 0 && roster_.retired(id, area->as_of.epoch))
      newest_ = std::max(newest_, {entry->taken + 1});
  }
}

// Hosts are seen at different moments, so an old holder can still show after its successor has
// gone.
void Sightings::conclude() {
  behind_ = false;
  const Sighting* newest = nullptr;
  for (const auto& [id, sighting] : hosts_) {
    const std::optional<Holder>& holder = sighting.status.holder;
    if (!holder || roster_.retired(id, holder->epoch) || holder->generation < newest_.generation)
      continue;
    if (holder->generation > newest_.generation) newest_ = {holder->generation};
    newest = &sighting;
  }
  if (newest == nullptr) {
    if (status_.holder) newest_ = std::max(newest_, {status_.holder->generation + 1});
    status_ = {status_.lease};
    return;
  }
  // An offer has no value, and is the last news of its generation.
  const Generation published =
      newest->status.offered ? std::numeric_limits<Generation>::max() : newest->published;
  behind_ = published < newest_.published;
  if (behind_) return;
  newest_.published = published;
  status_ = newest->status;
}

}  // namespace tenure
