#include "protocol/requests/directory.h"

#include <set>

#include "protocol/core/drain_duties.h"
#include "protocol/core/drain_wording.h"
#include "protocol/io/unused.h"
#include "protocol/requests/refusal.h"

namespace tenure {
namespace {

constexpr size_t kReadAhead = 16;
constexpr Duration kTimeForAnArea = 1s;
constexpr int kMostRereads = 3;

Holder holder_of(const Holder& host, const Entry& entry) {
  return {host.id, host.epoch, host.host_name, entry.generation, entry.is_a_readers(), entry.pid};
}

// As Handovers::rest would write it, but an offer is not open while a claim covers it.
Entry covered_by(const Entry& claim) {
  const bool is_ending = claim.covers == Covers::kEnding;
  return {.lease = claim.lease,
          .state = is_ending ? EntryState::kHeld : EntryState::kClosing,
          .generation = claim.generation,
          .phase = is_ending ? Phase::kEnding : Phase::kGranted,
          .image_disks = claim.image_disks};
}

bool lacks_a_value(const Area& area) {
  return std::ranges::any_of(area.entries, [&](const Entry& entry) {
    return entry.has_value && find_value(area.entries, entry) == nullptr;
  });
}

// A sector that is behind its record, and whose damaged copy may be the one that has a grant.
std::optional<SectorNo> damaged_sector(const Area& area) {
  if (area.complete) return std::nullopt;
  const Reading& reading = *area.source;
  for (const SectorNo sector : area.behind) {
    if (reading.proves(sector)) continue;
    if ((reading.intact(sector) | unused_on(reading, sector)) != reading.answered()) return sector;
  }
  return std::nullopt;
}

}  // namespace

bool has_held(const Filter& filter) {
  return std::ranges::any_of(kHoldingStates,
                             [&](EntryState state) { return filter.may_have(state); });
}

std::string describe_damage(SectorNo sector, HostId id) {
  return fmt::format("no disk has a good copy of sector {}, in the area of ID {}", sector, id);
}

// A record often lands a moment before its area, and no grant can rest on that write yet. But an
// area that still lags after its host has renewed again may have been lost, with a grant in it.
Result<> check_area_is_there(HostId id, const Record& record, const Pulse& pulse,
                             const Area& area) {
  const bool is_overdue = area.as_of == record.stamp && pulse.stamp.epoch == record.stamp.epoch &&
                          pulse.clock > record.highest + kTimeForAnArea.count();
  if (area.up_to_date || !is_overdue) return {};
  return failure("no disk that answers has the newest copy of sector {}, in the area of ID {}",
                 area.behind.front(), id);
}

std::vector<Entry> current_entries(const Area& area, const Filter& filter) {
  std::vector<Entry> entries = area.entries;
  std::erase_if(entries, [&](const Entry& entry) {
    if (area.up_to_date || entry.state == EntryState::kValue) return false;
    const auto shows = [&](EntryState state) {
      return filter.matches(Filter::positions(LeaseKey::of(entry.lease), state));
    };
    if ((entry.is_claim() || entry.state == EntryState::kSpent) && shows(entry.state)) return false;
    // A claim that replaces it takes over its wait for the drain.
    if (entry.is_abandoned() && std::ranges::any_of(kHoldingStates, shows)) return false;
    return !shows(entry.is_a_readers() ? EntryState::kSharing : EntryState::kHeld);
  });
  return entries;
}

// A value that has just moved can show in two sectors.
const Entry* find_value(std::span<const Entry> entries, const Entry& holding) {
  const Entry* newest = nullptr;
  if (!holding.has_value) return newest;
  for (const Entry& entry : entries_named(entries, holding.lease)) {
    const bool fits = entry.state == EntryState::kValue && entry.generation == holding.generation;
    if (fits && (newest == nullptr || entry.ticket > newest->ticket)) newest = &entry;
  }
  return newest;
}

LeaseStatus& Directory::status_of(std::string_view lease) {
  const std::string name(lease);
  return known_.try_emplace(name, name).first->second;
}

Directory::Remains& Directory::remains_of(std::string_view lease) {
  status_of(lease);
  return remains_[std::string(lease)];
}

void Directory::add(const Holder& host, std::span<const Entry> entries) {
  for (const Entry& entry : entries) {
    if (!only_.empty() && !only_.contains(entry.lease)) continue;
    if (entry.taken != 0) {
      Remains& remains = remains_of(entry.lease);
      Generation& taken =
          entry.state == EntryState::kClaiming ? remains.being_taken : remains.ended;
      taken = std::max(taken, entry.taken);
    }
    if (entry.is_holding() || entry.is_share() || entry.is_claim())
      add_live(holder_of(host, entry), entry, entries);
  }
}

void Directory::add(HostId id, const Record& record, const Area& area, bool dead, DiskSet undrained,
                    const std::vector<std::string>& named) {
  const Holder host{id, area.as_of.epoch, record.host_name};
  const bool exact = dead ? !covers_others(record, area) && shows_every_grant(area)
                          : !record.inherited || lists_bequests(area.entries);
  if (!exact) add_unknown(record.filter, named, undrained);
  for (const Entry& entry : area.entries) {
    const DiskSet awaited = arrays_.of(entry.image_disks) & undrained;
    if (entry.is_bequest() && awaited.any()) remains_of(entry.lease).undrained |= awaited;
  }
  std::vector<Entry> entries = current_entries(area, record.filter);
  for (Entry& entry : entries) entry = arrays_.of(entry);
  dead ? add_dead(host, entries, undrained, exact) : add(host, entries);
}

void Directory::add_live(const Holder& holder, const Entry& entry, std::span<const Entry> entries) {
  if (entry.is_claim() && entry.covers != Covers::kNothing)
    return add_holding(holder, covered_by(entry), nullptr, status_of(entry.lease));
  if (entry.is_undecided()) return status_of(entry.lease).claimants.push_back(holder);
  if (!entry.is_abandoned() && entry.state != EntryState::kClosing)
    return add_holding(holder, entry, find_value(entries, entry), status_of(entry.lease));
  Remains& remains = add_strays(entry.lease, holder, entry.undrained);
  remains.ended = std::max(remains.ended, entry.generation);
  remains.connected |= entry.connected;
  if (entry.connected.any()) remains.connected_host = holder.host_name;
  if (entry.state == EntryState::kClosing) remains.closer = holder;
}

Directory::Remains& Directory::add_strays(std::string_view lease, const Holder& holder,
                                          DiskSet undrained) {
  Remains& remains = remains_of(lease);
  remains.undrained |= undrained;
  if (!remains.last_holder || remains.last_holder->generation < holder.generation)
    remains.last_holder = holder;
  return remains;
}

void Directory::add_dead(const Holder& host, std::span<const Entry> entries, DiskSet undrained,
                         bool exact) {
  for (const Entry& entry : entries) {
    // As for a presenter, even its claim has used the offer up.
    if (entry.taken != 0)
      remains_of(entry.lease).ended = std::max(remains_of(entry.lease).ended, entry.taken);
    const DiskSet unended = entry.unended_writes();
    if (const DiskSet awaited = exact ? unended & undrained : undrained;
        unended.any() && awaited.any())
      add_strays(entry.lease, holder_of(host, entry), awaited);
  }
}

void Directory::add_unknown(const Filter& filter, const std::vector<std::string>& leases,
                            DiskSet undrained) {
  if (has_held(filter)) undrained_for_unknown_ |= undrained;
  for (const std::string& lease : leases) {
    const auto shows = [&, key = LeaseKey::of(lease)](EntryState state) {
      return filter.matches(Filter::positions(key, state));
    };
    if (std::ranges::any_of(kHoldingStates, shows)) remains_of(lease).undrained |= undrained;
  }
}

// A lease that moved can show up in two areas, and then the higher generation counts.
void Directory::add_holding(Holder host, const Entry& entry, const Entry* value,
                            LeaseStatus& status) {
  if (status.holder && status.holder->generation > host.generation) return;
  if (status.holder) status = {.lease = status.lease, .claimants = status.claimants};
  if (host.shared) {
    status.image_disks |= entry.image_disks;
    return status.readers.push_back(std::move(host));
  }
  std::erase_if(status.readers, [&](const Holder& r) { return r.generation < host.generation; });
  if (!status.readers.empty()) return;
  const bool covers_offer = entry.covers == Covers::kOffer;
  if (entry.phase == Phase::kEnding)
    status.waits_for = fmt::format("host {} to see {} writes end", host.host_name,
                                   covers_offer ? "earlier" : "its holder's");
  status.holder = std::move(host);
  status.offered = entry.is_offer() || covers_offer;
  status.image_disks = entry.image_disks;
  if (entry.is_open_offer()) status.tie = entry.tie;
  if (value != nullptr) status.value = value->value;
}

LeaseStatus Directory::conclude(LeaseStatus status) const {
  using enum LeaseStatus::State;
  const auto found = remains_.find(status.lease);
  Remains remains = found != remains_.end() ? found->second : Remains();
  // An offer that has been taken stays open for a moment, even after its taker has gone.
  if (status.holder && status.holder->generation <=
                           std::max(remains.ended, status.offered ? remains.being_taken : 0)) {
    if (status.offered && status.claimants.empty()) remains.closer = status.holder;
    status = {.lease = status.lease, .claimants = status.claimants};
  }
  if (status.holder) {
    status.state = status.offered ? kOffered : status.waits_for.empty() ? kHeld : kEnding;
  } else if (!status.readers.empty()) {
    status.state = kShared;
  } else if (!status.claimants.empty()) {
    // A claimant may have its grant, whatever is left of the last holder.
    status.state = kClaimed;
  } else if (remains.undrained.any()) {
    status.state = kDraining;
    status.waits_for =
        describe_strays(remains.connected_host, remains.undrained, remains.connected);
    status.last_holder = std::move(remains.last_holder);
    status.undrained = remains.undrained;
  } else if (remains.closer) {
    status.state = kEnding;
    status.waits_for = fmt::format("host {} to close its offer", remains.closer->host_name);
  }
  return status;
}

std::vector<LeaseStatus> Directory::report(const std::vector<std::string>& leases) const {
  std::vector<LeaseStatus> found;
  if (leases.empty()) {
    for (const auto& [lease, status] : known_) found.push_back(conclude(status));
    std::erase_if(found,
                  [](const auto& lease) { return lease.state == LeaseStatus::State::kFree; });
  }
  for (const std::string& lease : leases)
    found.push_back(known_.contains(lease) ? conclude(known_.at(lease)) : LeaseStatus{lease});
  return found;
}

bool Directory::shows_an_offer() const {
  return std::ranges::any_of(known_, [](const auto& lease) { return lease.second.offered; });
}

// Status does not say where a claimant would write.
std::optional<std::string> Directory::writer_to(size_t place) const {
  for (const auto& [lease, status] : known_) {
    const auto remains = remains_.find(lease);
    const bool strays = remains != remains_.end() && remains->second.undrained[place];
    if (!lease.starts_with(kOwnLeasePrefix) &&
        (strays || status.image_disks[place] || !status.claimants.empty()))
      return lease;
  }
  return undrained_for_unknown_[place] ? std::optional<std::string>("") : std::nullopt;
}

Task<std::vector<HostId>> hosts_concerned(Disks& disks, const Roster& roster, Areas& areas,
                                          const std::vector<std::string>& leases, bool searches) {
  std::set<HostId> ids;
  const auto add_hosts_of = [&](LeaseKey lease) -> Task<> {
    Sight sight;
    if (searches) sight = co_await areas.finder().find({.key = lease, .waiters = false});
    for (const HostId id : co_await areas.sifted(lease, kHoldingStates, 0, sight)) ids.insert(id);
  };
  std::vector<Task<>> looks;
  looks.reserve(leases.size());
  for (const std::string& lease : leases) looks.push_back(add_hosts_of(LeaseKey::of(lease)));
  co_await run_together(disks.scheduler(), std::move(looks));
  for (HostId id = 1; leases.empty() && id <= roster.size(); ++id) {
    const Record& record = roster.record(id);
    if (record.area_sectors > 0 || has_held(record.filter)) ids.insert(id);
  }
  co_return std::vector(ids.begin(), ids.end());
}

Task<Result<Directory>> read_directory(Disks& disks, Roster& roster, Areas& areas,
                                       const std::vector<std::string>& leases,
                                       std::vector<HostId> ids) {
  const auto undrained = [&](HostId id) { return disks.all() & ~roster.drained(id); };
  // A dead host that has drained matters only if it took an offer that still shows.
  const auto is_past = [&](HostId id) { return !roster.in_use(id) && undrained(id).none(); };
  std::vector<HostId> takers;
  std::ranges::copy_if(ids, std::back_inserter(takers), [&](HostId id) {
    return is_past(id) && roster.record(id).filter.may_have(EntryState::kSpent);
  });
  std::erase_if(ids, is_past);
  const auto only = leases.size() == 1 ? std::optional(LeaseKey::of(leases[0])) : std::nullopt;
  Directory directory(disks.image_arrays(), leases);
  for (size_t i = 0; i < ids.size(); ++i) {
    const HostId id = ids[i];
    for (size_t next = i; next < std::min(ids.size(), i + kReadAhead); ++next)
      areas.prefetch(ids[next], only);
    std::shared_ptr<const Area> area = co_await areas.read(id, only);
    for (int tries = 0; roster.in_use(id) && tries < kMostRereads && lacks_a_value(*area);
         ++tries) {
      co_await areas.refresh(id);
      area = co_await areas.read(id, only);
    }
    const bool dead = roster.retired(id, area->as_of.epoch);
    if (const std::optional<SectorNo> sector = damaged_sector(*area); sector && !dead)
      co_return failure("{}", describe_damage(*sector, id));
    if (const Result<> there = check_area_is_there(id, roster.record(id), roster.pulse(id), *area);
        !there && !dead && disks.scheduler().defends("status-doubts-an-old-area"))
      co_return tl::unexpected(there.error());
    directory.add(id, roster.record(id), *area, dead, undrained(id), leases);
    if (i + 1 == ids.size() && directory.shows_an_offer())
      std::ranges::copy(std::exchange(takers, {}), std::back_inserter(ids));
  }
  co_return directory;
}

}  // namespace tenure
