#include "protocol/roster/stray_records.h"

#include <ranges>

#include "protocol/layout/entry.h"
#include "protocol/roster/rings.h"
#include "protocol/roster/verdicts.h"

namespace tenure {
namespace {

constexpr int kLooksPerRenewal = 8;
constexpr std::array kStatesOfAHolder{EntryState::kClaiming, EntryState::kHeld,
                                      EntryState::kClaimingShare, EntryState::kSharing};

bool may_hold(const Record& record, const LeaseKey& lease) {
  return std::ranges::any_of(kStatesOfAHolder, [&](EntryState state) {
    return record.filter.matches(Filter::positions(lease, state));
  });
}

bool may_have_spent(const Record& record, const LeaseKey& lease, Generation offer) {
  return record.highest > offer &&
         record.filter.matches(Filter::positions(lease, EntryState::kSpent));
}

auto of_id(auto& strays, HostId id) {
  return std::ranges::subrange(strays.lower_bound({id, {}}), strays.lower_bound({id + 1, {}}));
}

}  // namespace

bool succeeds(const Record& later, const Record& earlier) {
  return later.stamp.epoch > earlier.stamp.epoch && later.highest > earlier.highest;
}

bool may_hold_any(const Record& record, std::span<const std::string> leases) {
  const auto shows = [&](EntryState state) { return record.filter.may_have(state); };
  const auto holds = [&](const std::string& name) { return may_hold(record, LeaseKey::of(name)); };
  return leases.empty() ? std::ranges::any_of(kStatesOfAHolder, shows)
                        : std::ranges::any_of(leases, holds);
}

std::string describe_stray(HostId id) {
  return fmt::format("the disks disagree on who has ID {}", id);
}

StrayRecords::StrayRecords(Disks& disks, Roster& roster)
    : disks_(disks), roster_(roster), scheduler_(disks.scheduler()) {
  tasks_.spawn(keep_watching());
}

// A host that compared every disk is outranked only by its heir, or by what an undone restore has
// brought back. That has lower generations.
bool StrayRecords::is_stray_beside(const Record& record, const Record& highest) const {
  return record.stamp.incarnation().is_blind() ||
         (!succeeds(highest, record) && scheduler_.defends("an-older-record-is-no-heir"));
}

// If a wall clock was wrong, it can have higher ones too. So unless a verdict names the
// record's host, a majority must show its heir.
bool StrayRecords::doubts_the_heir(const Reading& reading, HostId id, const Record& record) const {
  return disks_.is_majority(reading.answered()) && !roster_.board()[id].has_verdict_on(record) &&
         scheduler_.defends("a-lone-heir-is-doubted");
}

// For the ID's highest record, once its epoch is retired. An heir's pulse may bring that news.
bool StrayRecords::is_known_to_have_ended(HostId id) const {
  const Record& record = roster_.record(id);
  if (roster_.board()[id].has_verdict_on(record)) return true;
  if (record.stamp.incarnation().is_blind()) return false;
  const Pulse& pulse = roster_.pulse(id);
  return (pulse.stamp.epoch > record.stamp.epoch && pulse.clock > record.highest) ||
         !scheduler_.defends("a-verdict-names-every-host");
}

void StrayRecords::look_at(const Reading& reading, HostId id) {
  const SectorNo sector = disks_.layout().record(id);
  const DiskSet intact = reading.intact(sector);
  const auto record_on = [&](size_t place) { return decode_record(reading.copy(place, sector)); };
  const auto host_on = [&](size_t d) { return stamp_of(reading.copy(d, sector)).incarnation(); };
  const std::vector<uint32_t> outranked = places_in(disks_.where([&](size_t d) {
    return intact[d] && host_on(d) != roster_.incarnation(id) &&
           (is_stray_beside(record_on(d), roster_.record(id)) ||
            doubts_the_heir(reading, id, record_on(d)));
  }));
  for (const size_t place : outranked) add(id, record_on(place));
  for (auto [next, end] = of_id(strays_, id); next != end;) {
    const auto stray = next++;
    const DiskSet heirs = disks_.where(
        [&](size_t d) { return intact[d] && succeeds(record_on(d), stray->second.record); });
    if (scheduler_.defends("an-heir-is-on-a-majority") ? disks_.is_majority(heirs) : heirs.any())
      succeeded_.insert(strays_.extract(stray).key());
  }
  for (const size_t place : outranked) post_if_stranded(id, host_on(place));
}

// Nobody rewrites a free ID's record, and a later reader may lack the disks that show the heir.
void StrayRecords::post_if_stranded(HostId id, Incarnation host) {
  if (succeeded_.contains({id, host}) && !roster_.board()[id].has_verdict_on(host))
    post_as_stranded(id, host);
}

// Readers take the ID's drains for a stranded host's too, so every disk must have drained for it.
Task<> StrayRecords::post_once_drained(HostId id, Record record) {
  const Time ended_by = scheduler_.now();
  const auto has_drained = [&] { return disks_.drain_since(ended_by, disks_.all()).none(); };
  if (scheduler_.defends("a-stray-is-posted-once-drained"))
    co_await disks_.changed().until(has_drained);
  if (!roster_.board()[id].has_verdict_on(record)) post_as_stranded(id, record.stamp.incarnation());
}

void StrayRecords::post_as_stranded(HostId id, Incarnation host) {
  if (!posted_.insert({id, host}).second || !scheduler_.defends("a-stranded-record-is-posted"))
    return;
  scheduler_.reached("strays: posted a stranded record");
  const auto count = static_cast<uint8_t>(roster_.board()[id].stranded.count + 1);
  roster_.board().post(id, {.stranded = {count, host.salt}});
}

void StrayRecords::review(HostId id) {
  if (roster_.in_use(id) || is_known_to_have_ended(id)) {
    strays_.erase({id, roster_.incarnation(id)});
  } else if (scheduler_.defends("a-verdict-names-a-blind-host")) {
    add(id, roster_.record(id));
  }
  for (auto& [key, stray] : of_id(strays_, id)) add(id, stray.record);
}

void StrayRecords::note_replacement(HostId id, const Record& next) {
  if (!of_id(strays_, id).empty()) changed_ = scheduler_.now();
  const Record& last = roster_.record(id);
  if (is_stray_beside(last, next) || next.stamp < last.stamp) add(id, last);
}

// Or brings it up to date, with that record and the ID's notice.
void StrayRecords::add(HostId id, const Record& record) {
  const Key key{id, record.stamp.incarnation()};
  if (succeeded_.contains(key)) return;
  if (!key.second.is_blind() && !strays_.contains(key))
    scheduler_.reached("strays: found one that had compared every disk");
  const Time now = scheduler_.now();
  Stray& stray = strays_.try_emplace(key, Stray{.pulse_seen = now}).first->second;
  if (record.stamp > stray.record.stamp) stray.record = record;
  if (scheduler_.defends("a-strays-generations-count")) floor_ = std::max(floor_, record.highest);
  if (record.left) stray.ended_by = std::min(stray.ended_by, now);
  if (const Notice& notice = roster_.board()[id]; notice.has_verdict_on(stray.record)) {
    if (stray.ended_by == kNever && stray.pulse_seen < now) changed_ = now;
    stray.ended_by = std::min(stray.ended_by, roster_.board().retired_at(id));
    stray.drained |= notice.drained;
  }
  added_.notify();
}

std::vector<HostId> StrayRecords::running() const {
  std::set<HostId> ids;
  for (const auto& [key, stray] : strays_) {
    if (stray.ended_by == kNever) ids.insert(key.first);
  }
  return {ids.begin(), ids.end()};
}

Task<> StrayRecords::keep_watching() {
  const Layout& layout = disks_.layout();
  for (;; co_await scheduler_.sleep(disks_.timers().refresh() / kLooksPerRenewal)) {
    co_await added_.until([this] { return !running().empty(); });
    const std::vector<HostId> ids = running();
    Ranges ranges;
    add_rings(add_records(add_notices(ranges, layout, ids), layout, ids), layout, ids);
    const Reading reading = co_await roster_.read(ranges, From::kEvery);
    for (const HostId id : ids) {
      for (auto& [key, stray] : of_id(strays_, id)) watch(reading, id, stray);
      revive_if_renewing(id);
      name_if_ended(id);
    }
    // No lookout may know of the host that outranks a stray, once that has written over its record.
    co_await judge_due(disks_, roster_, ids);
  }
}

// A host that has not been reset has written a new pulse to a majority within a fence time.
void StrayRecords::watch(const Reading& reading, HostId id, Stray& stray) {
  if (stray.ended_by != kNever) return;
  const Layout& layout = disks_.layout();
  const Stamp last = stray.pulse;
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    const auto copy = reading.newest(layout.pulse(id, slot), stray.record.stamp.incarnation());
    if (!copy) continue;
    stray.pulse = std::max(stray.pulse, stamp_of(*copy));
    disks_.note_queue(decode_pulse(*copy).deepest_queue);
  }
  if (stray.pulse > last && scheduler_.defends("a-stray-is-watched")) {
    stray.pulse_seen = scheduler_.now();
    ++stray.rises;
  }
  if (reading.started() < stray.pulse_seen + disks_.longest_span().fence_with_drift()) return;
  const DiskSet heard = whole_rings(reading, layout, id) & reading.intact(layout.record(id));
  if (!is_conclusive(disks_, reading, heard)) return;
  scheduler_.reached("strays: saw a ring stand still");
  stray.ended_by = changed_ = scheduler_.now();
  tasks_.spawn(post_once_drained(id, stray.record));
  roster_.changed().notify();
}

// Or every later daemon would wait for the ID's last holder again.
void StrayRecords::name_if_ended(HostId id) {
  const Notice& notice = roster_.board()[id];
  const Incarnation host = roster_.incarnation(id);
  if (may_run(id) || !strays_.contains({id, host}) || !notice.has_verdict_on(host) ||
      !scheduler_.defends("an-unnamed-holder-is-named"))
    return;
  // This host has only older copies, and would take the verdict's name from a later holder.
  if (host.epoch < notice.retired && roster_.record(id).highest < notice.highest &&
      scheduler_.defends("an-earlier-holder-takes-no-name"))
    return;
  Notice verdict = notice.next_verdict(notice.retired);
  verdict.named = host.salt;
  roster_.board().post(id, verdict);
  roster_.drain_for(id, disks_.all());
}

void StrayRecords::revive_if_renewing(HostId id) {
  if (!roster_.retired(id, roster_.renewals(id).epoch())) return;
  for (const auto& [key, stray] : of_id(strays_, id)) {
    if (stray.ended_by == kNever && stray.rises >= kRisesOfARunningHost &&
        scheduler_.defends("a-running-stray-is-revived"))
      return roster_.revive(id, stray.record);
  }
}

std::optional<HostId> StrayRecords::holder_of(std::span<const std::string> leases) const {
  for (const auto& [key, stray] : strays_) {
    if (stray.ended_by == kNever && may_hold_any(stray.record, leases)) return key.first;
  }
  return std::nullopt;
}

bool StrayRecords::may_run(HostId id) const {
  return std::ranges::any_of(of_id(strays_, id),
                             [](const auto& one) { return one.second.ended_by == kNever; });
}

DiskSet StrayRecords::drained(HostId id) const {
  DiskSet disks = disks_.all();
  for (const auto& [key, stray] : of_id(strays_, id))
    disks &= stray.drained | disks_.drained_since(stray.ended_by);
  return disks;
}

DiskSet StrayRecords::drain(const Stray& stray, DiskSet wanted) {
  if (stray.ended_by == kNever) return wanted;
  return disks_.drain_since(stray.ended_by, wanted & ~stray.drained);
}

DiskSet StrayRecords::drain(HostId id) {
  DiskSet undrained;
  for (const auto& [key, stray] : of_id(strays_, id)) undrained |= drain(stray, disks_.all());
  return undrained;
}

DiskSet StrayRecords::drain(const LeaseKey& lease, DiskSet wanted) {
  DiskSet undrained;
  for (const auto& [key, stray] : strays_) {
    if (may_hold(stray.record, lease) && scheduler_.defends("a-stray-has-its-own-drains"))
      undrained |= drain(stray, wanted);
  }
  return undrained;
}

bool StrayRecords::may_have_taken(const LeaseKey& lease, Generation offer) const {
  return scheduler_.defends("a-stray-keeps-what-it-took") &&
         std::ranges::any_of(strays_, [&](const auto& one) {
           return may_have_spent(one.second.record, lease, offer);
         });
}

Task<bool> StrayRecords::has_taken(std::string lease, Generation offer) {
  if (!may_have_taken(LeaseKey::of(lease), offer)) co_return false;
  std::vector<std::pair<Incarnation, Range>> areas;
  for (const auto& [key, stray] : strays_) {
    const Range area{disks_.layout().area(key.first), stray.record.area_sectors};
    if (area.count > 0 && may_have_spent(stray.record, LeaseKey::of(lease), offer))
      areas.emplace_back(key.second, area);
  }
  for (const auto& [host, area] : areas) {
    const Reading reading = co_await read(disks_, area, From::kAll);
    std::vector<Entry> entries;
    for (SectorNo sector = area.first; sector < area.end(); ++sector) {
      if (const auto copy = reading.newest(sector, host)) decode_entries(*copy, entries);
    }
    const auto took = [&](const Entry& one) { return one.lease == lease && one.taken >= offer; };
    if (std::ranges::any_of(entries, took)) co_return true;
  }
  co_return false;
}

Filter StrayRecords::filter(HostId id) const {
  Filter filter;
  for (const auto& [key, stray] : of_id(strays_, id)) filter |= stray.record.filter;
  return filter;
}

}  // namespace tenure
