#include "protocol/trust/disputes.h"

#include <ranges>

#include "base/in_quotes.h"
#include "protocol/core/rings.h"
#include "protocol/core/verdicts.h"
#include "protocol/layout/entry.h"

namespace tenure {
namespace {

constexpr int kLooksPerRenewal = 8;
constexpr std::array kStatesOfAHolder{EntryState::kClaiming, EntryState::kHeld,
                                      EntryState::kClaimingShare, EntryState::kSharing};

// Another host's pulses may be higher, so any change counts, and not just a rise.
using Ring = std::array<Stamp, Layout::kPulseSlots>;

Ring ring_on(const Reading& reading, const Layout& layout, size_t place, HostId id,
             Stamp::Writer writer) {
  Ring ring;
  for (size_t slot = 0; slot < ring.size(); ++slot) {
    const Pulse pulse = decode_pulse(reading.copy(place, layout.pulse(id, slot)));
    if (pulse.writer() == writer) ring[slot] = pulse.stamp;
  }
  return ring;
}

// Its drains can then be believed.
bool has_own_verdict(const Record& record, const Notice& notice) {
  return notice.highest == record.highest && notice.names_a_claimant;
}

template <typename ByKey>
auto of_id(ByKey& hosts, HostId id) {
  return std::ranges::subrange(hosts.lower_bound({id, {}}), hosts.lower_bound({id + 1, {}}));
}

}  // namespace

bool is_known_to_have_ended(const Record& record, const Notice& notice) {
  return record.left || (notice.retired >= record.stamp.epoch && notice.highest == record.highest);
}

std::string describe_dispute(HostId id) {
  return fmt::format("the disks disagree on who has ID {}", id);
}

Disputes::Disputes(Disks& disks, Roster& roster)
    : disks_(disks), roster_(roster), scheduler_(disks.scheduler()) {}

std::optional<Record> Disputes::look_at(const Reading& reading, HostId id) {
  const SectorNo sector = disks_.layout().record(id);
  const DiskSet intact = reading.intact(sector);
  std::array<Stamp, kMaxDisks> stamps;
  for (size_t place = 0; place < disks_.size(); ++place) {
    if (!intact[place]) continue;
    const Stamp stamp = stamps[place] = stamp_of(reading.copy(place, sector));
    if (stamp.tag() == 0 || ended_.contains({id, stamp.writer()})) continue;
    Claimant& claimant = claimants_[{id, stamp.writer()}];
    if (stamp > claimant.record.stamp) claimant.record = decode_record(reading.copy(place, sector));
    // A verdict names an earlier version if the last never reached a majority.
    if (!roster_.retired(id, stamp.epoch)) continue;
    Record copy = decode_record(reading.copy(place, sector));
    // The last daemon may have seen the version that this one has replaced.
    const auto recalled = recalled_.find({id, stamp.writer()});
    if (recalled != recalled_.end() && recalled->second == roster_.board()[id].highest)
      copy.highest = recalled->second;
    if (is_known_to_have_ended(copy, roster_.board()[id])) ended_.insert({id, stamp.writer()});
    claimant.judged = has_own_verdict(copy, roster_.board()[id]);
  }

  const auto copies_of = [&](Stamp::Writer writer) {
    return disks_.where([&](size_t d) { return stamps[d].writer() == writer; });
  };
  // A successor writes its record only once it has no dispute.
  const auto is_succeeded = [&](Stamp::Writer writer) {
    return disks_.is_majority(reading.at_least(sector, {writer.first, 0}) & ~copies_of(writer));
  };
  const Notice& notice = roster_.board()[id];
  for (auto& [key, host] : of_id(silent_, id)) {
    host.succeeded |= is_succeeded(key.second);
    if (!host.named || host.named == notice.highest || !notice.names_a_claimant) continue;
    // Its judge may have named a later record.
    for (const size_t place : places_in(copies_of(key.second))) {
      Record record = decode_record(reading.copy(place, sector));
      if (record.highest == notice.highest)
        host = {std::move(record), host.reset_by, notice.highest, host.drained, {}, host.succeeded};
    }
  }

  Stamp newest = roster_.record(id).stamp;
  std::optional<Record> taken;
  for (const auto& [key, claimant] : of_id(claimants_, id)) {
    const Stamp::Writer writer = key.second;
    const DiskSet own = copies_of(writer);
    if (is_succeeded(writer)) {
      ended_.insert(key);
      claimants_.at(key).succeeded = true;
    }
    if (disks_.is_majority(own) && newest.epoch == writer.first && newest.writer() != writer) {
      scheduler_.reached("disputes: dropped a stray record");
      strays_.insert({id, newest.writer()});
      newest = taken.emplace(claimant.record).stamp;
      last_settled_ = scheduler_.now();
    }
  }
  for (size_t place = 0; place < disks_.size(); ++place) {
    if (stamps[place] > newest && !strays_.contains({id, stamps[place].writer()}))
      newest = taken.emplace(decode_record(reading.copy(place, sector))).stamp;
  }
  return taken;
}

bool Disputes::is_outranked(HostId id, Stamp stamp) const {
  return roster_.retired(id, stamp.epoch) || roster_.record(id).stamp.writer() != stamp.writer();
}

bool Disputes::shows_a_successor_of(Key key) const {
  const Pulse& pulse = roster_.pulse(key.first);
  return pulse.follows(key.second) && pulse.writer() == roster_.record(key.first).stamp.writer();
}

void Disputes::review() {
  std::erase_if(claimants_, [this](const auto& one) {
    const auto& [key, claimant] = one;
    if (is_known_to_have_ended(claimant.record, roster_.board()[key.first])) ended_.insert(key);
    if (roster_.pulse(key.first).follows(key.second)) ended_.insert(key);
    if (!ended_.contains(key)) return false;
    if (shows_a_successor_of(key)) return true;
    const Record& record = claimant.record;
    const bool judged = claimant.judged || has_own_verdict(record, roster_.board()[key.first]);
    if (claimant.disputed && !judged) {
      keep(key, record, scheduler_.now());
    } else if (!claimant.succeeded) {
      keep(key, record, scheduler_.now(),
           record.left ? record.highest : roster_.board()[key.first].highest);
    }
    return true;
  });
  // A successor has taken over its generations, its offers and its duty to drain.
  std::erase_if(silent_, [](const auto& one) { return one.second.succeeded && one.second.named; });
  for (auto& [key, host] : silent_) follow(key, host);
  for (auto& [key, claimant] : claimants_) {
    claimant.disputed = is_outranked(key.first, claimant.record.stamp);
    if (claimant.disputed && !std::exchange(claimant.watched, true)) tasks_.spawn(settle(key));
  }
}

// The board and the roster speak for that host only while they show its own verdict and record.
void Disputes::follow(Key key, Silent& host) {
  const auto [id, writer] = key;
  if (host.outranked) return;
  const bool retired = roster_.retired(id, writer.first);
  const bool named = roster_.board()[id].highest == host.named;
  if (retired && named) {
    roster_.board().learn(id, {.highest = *host.named, .names_a_claimant = true});
    host.drained |= roster_.board()[id].drained;
  }
  if (!host.named || (retired && !named) || roster_.record(id).stamp.writer() != writer) {
    host.outranked = roster_.newest_epoch(id);
    floor_ = std::max(floor_, host.record.highest);
  }
}

bool Disputes::is_open(HostId id) const {
  return std::ranges::any_of(of_id(claimants_, id),
                             [](const auto& one) { return one.second.disputed; });
}

bool Disputes::any_since(Time time) const {
  return last_settled_ > time ||
         std::ranges::any_of(claimants_, [](const auto& one) { return one.second.disputed; });
}

// A record's `highest` is above all its generations, and a tagged one's rises by at least two.
Generation Disputes::as_hearsay(HostId id, Generation highest) const {
  const bool names_a_kept_record = std::ranges::any_of(of_id(silent_, id), [&](const auto& one) {
    return one.second.outranked && one.second.record.highest == highest;
  });
  const bool may_name = names_a_kept_record || !of_id(claimants_, id).empty();
  return may_name && highest != 0 ? highest - 1 : highest;
}

void Disputes::keep(Key key, const Record& record, Time reset_by, std::optional<Generation> named) {
  follow(key, silent_[key] = {record, reset_by, named});
}

// The verdict may name an earlier version than the roster's.
void Disputes::note_verdict(HostId id) {
  const Key key{id, roster_.record(id).stamp.writer()};
  if (!claimants_.contains(key)) return;
  ended_.insert(key);
  review();
}

void Disputes::note_drain(HostId id) {
  for (auto& [key, host] : of_id(silent_, id)) {
    if (!host.outranked && !host.record.left && followed_.insert(key).second)
      tasks_.spawn(name_late_records(key));
  }
}

std::vector<Disputes::Verdict> Disputes::undrained_verdicts() const {
  std::vector<Verdict> verdicts;
  for (const auto& [key, host] : silent_) {
    const auto [id, writer] = key;
    if (host.outranked || host.record.left) continue;
    if (host.drained != disks_.all() || host.named != host.record.highest)
      verdicts.push_back({id, writer.first, writer.second, *host.named});
  }
  return verdicts;
}

void Disputes::recall(const Verdict& verdict) {
  recalled_[{verdict.id, {verdict.epoch, verdict.tag}}] = verdict.highest;
}

// The host's last write may land until a disk has drained, and take the place of the record that
// the verdict names. Every later reader would then open a dispute.
Task<> Disputes::name_late_records(Key key) {
  const auto [id, writer] = key;
  const SectorNo sector = disks_.layout().record(id);
  for (DiskSet looked_at; looked_at != disks_.all();) {
    co_await roster_.changed().until(
        [&] { return !silent_.contains(key) || (roster_.drained(key.first) & ~looked_at).any(); });
    if (!silent_.contains(key)) co_return;
    looked_at |= roster_.drained(id);
    const Reading reading = co_await roster_.read({sector}, {From::kAll, Lane::kUrgent});
    const auto found = silent_.find(key);
    if (found == silent_.end() || found->second.outranked) co_return;
    Silent& host = found->second;
    for (const size_t place : places_in(reading.intact(sector))) {
      const Record record = decode_record(reading.copy(place, sector));
      if (record.stamp.writer() != writer || record.highest <= host.named ||
          !disks_.is_majority(reading.at_least(sector, record.stamp)))
        continue;
      scheduler_.reached("disputes: named a record that landed late");
      host.record = record;
      host.named = record.highest;
      roster_.board().rename(id, record.highest);
    }
  }
}

Task<> Disputes::settle(Key key) {
  co_await scheduler_.yield();  // The review that began this must end first.
  if (!co_await await_stillness(key)) co_return;
  const Time reset_by = scheduler_.now();
  // The ID's next holder would go by the drains on the board, which may be another's.
  while (disks_.drain_since(reset_by, disks_.taking_writes() & disks_.trusted()).any())
    co_await disks_.changed().wait(scheduler_.now() + disks_.timers().drain);
  const auto found = claimants_.find(key);
  if (found == claimants_.end()) co_return;
  scheduler_.reached("disputes: saw a ring stand still");
  const Record record = std::move(found->second.record);
  keep(key, record, reset_by);
  last_settled_ = scheduler_.now();
  ended_.insert(key);
  claimants_.erase(found);
  // The verdict then names it, unless it names something higher, and spares other hosts the wait.
  // They would believe its drains too.
  const Notice notice = roster_.board()[key.first];
  const DiskSet doubted = notice.drained & ~disks_.drained_since(reset_by);
  if (roster_.retired(key.first, record.stamp.epoch) && doubted.none())
    roster_.board().post(key.first, {notice.retired, notice.drained, 0, record.highest, true});
  roster_.changed().notify();
}

// A host that has not been reset has written a new pulse to a majority within a fence time.
// Returns false if the dispute has ended in another way.
Task<bool> Disputes::await_stillness(Key key) {
  const auto [id, writer] = key;
  const Layout& layout = disks_.layout();
  const Timers& timers = disks_.timers();
  std::array<std::optional<Ring>, kMaxDisks> rings;
  std::array<Time, kMaxDisks> since{};
  for (bool warned = false;; co_await scheduler_.sleep(timers.refresh() / kLooksPerRenewal)) {
    const std::array ids{id};
    Ranges ranges;
    add_rings(add_records(add_notices(ranges, layout, ids), layout, ids), layout, ids);
    const Reading reading = co_await roster_.read(ranges, From::kEvery);
    const auto found = claimants_.find(key);
    if (found == claimants_.end()) co_return false;
    Claimant& claimant = found->second;
    if (!claimant.disputed) co_return claimant.watched = false;
    if (!std::exchange(warned, true)) {
      scheduler_.log(LogLevel::kWarning,
                     "waiting: the disks disagree on whether host {} has ID {}, so nothing is "
                     "granted until it has been silent for a fence time. If this lasts, stop it",
                     in_quotes(claimant.record.host_name), id);
    }
    const DiskSet heard = whole_rings(reading, layout, id) & reading.intact(layout.record(id));
    for (const size_t place : places_in(heard)) {
      const Ring ring = ring_on(reading, layout, place, id, writer);
      const std::optional<Ring> last = std::exchange(rings[place], ring);
      if (!last) since[place] = scheduler_.now();
      if (last && last != ring) since.fill(scheduler_.now());
    }
    const DiskSet still = disks_.where([&](size_t d) {
      return reading.started() >= since[d] + disks_.longest_span().fence_with_drift();
    });
    if (is_conclusive(disks_, reading, heard & still)) co_return true;
  }
}

DiskSet Disputes::drain(const LeaseKey& lease, DiskSet wanted) {
  DiskSet undrained;
  for (const auto& [key, host] : silent_) {
    const auto shows = [&](EntryState state) {
      return host.record.filter.matches(Filter::positions(lease, state));
    };
    if (host.outranked && std::ranges::any_of(kStatesOfAHolder, shows))
      undrained |= disks_.drain_since(host.reset_by, wanted & ~host.drained);
  }
  return undrained;
}

DiskSet Disputes::undrained() const {
  DiskSet undrained;
  for (const auto& [key, host] : silent_) {
    const auto shows = [&](EntryState state) { return host.record.filter.may_have(state); };
    if (host.outranked && std::ranges::any_of(kStatesOfAHolder, shows))
      undrained |= disks_.all() & ~host.drained & ~disks_.drained_since(host.reset_by);
  }
  return undrained;
}

bool Disputes::Silent::may_have_taken(const LeaseKey& lease, Generation offer) const {
  return outranked && record.highest > offer &&
         record.filter.matches(Filter::positions(lease, EntryState::kSpent));
}

bool Disputes::may_have_taken(const LeaseKey& lease, Generation offer) const {
  return std::ranges::any_of(
      silent_, [&](const auto& one) { return one.second.may_have_taken(lease, offer); });
}

Task<bool> Disputes::has_taken(std::string lease, Generation offer) {
  std::vector<std::pair<Key, Range>> areas;
  for (const auto& [key, host] : silent_) {
    if (host.may_have_taken(LeaseKey::of(lease), offer) && host.record.area_sectors > 0)
      areas.emplace_back(key, Range{disks_.layout().area(key.first), host.record.area_sectors});
  }
  for (const auto& [key, area] : areas) {
    const Reading reading = co_await read(disks_, area, From::kAll);
    std::vector<Entry> entries;
    for (SectorNo sector = area.first; sector < area.end(); ++sector) {
      for (const size_t place : places_in(reading.intact(sector))) {
        const SectorView copy = reading.copy(place, sector);
        if (stamp_of(copy).writer() == key.second) decode_entries(copy, entries);
      }
    }
    const auto took = [&](const Entry& entry) {
      return entry.lease == lease && entry.taken >= offer;
    };
    if (std::ranges::any_of(entries, took)) co_return true;
  }
  co_return false;
}

std::optional<Filter> Disputes::outranked_filter(HostId id) const {
  const Stamp::Writer shown = roster_.record(id).stamp.writer();
  std::optional<Filter> filter;
  for (const auto& [key, host] : of_id(silent_, id)) {
    if (host.succeeded || key.second == shown) continue;
    if (!filter) filter.emplace();
    *filter |= host.record.filter;
  }
  return filter;
}

Pulse::Forerunners Disputes::forerunners(HostId id) const {
  std::set<Stamp::Writer, std::greater<>> known;
  for (const auto& [of, writer] : of_id(ended_, id)) known.insert(writer);
  for (const auto [epoch, tag] : roster_.pulse(id).forerunners) known.emplace(epoch, tag);
  Pulse::Forerunners latest;
  auto next = known.begin();
  for (size_t i = 0; i < latest.size() && next != known.end(); ++i, ++next)
    latest[i] = {next->first, next->second};
  return latest;
}

bool Disputes::doubts_drains(HostId id) const {
  return std::ranges::any_of(of_id(silent_, id), [&](const auto& one) {
    const Silent& host = one.second;
    return host.outranked && !host.record.left && !roster_.retired(id, *host.outranked + 1) &&
           (host.drained | disks_.drained_since(host.reset_by)) != disks_.all();
  });
}

}  // namespace tenure
