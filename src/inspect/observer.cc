#include "inspect/observer.h"

#include <algorithm>

#include "base/lateness.h"
#include "inspect/disk_table.h"
#include "inspect/parts.h"
#include "protocol/io/identify.h"
#include "protocol/layout/cordon_list.h"
#include "protocol/requests/directory.h"
#include "wire/translate.h"

namespace tenure::inspect {
namespace {

constexpr Duration kBetweenLooks = 250ms;
constexpr Duration kTimeToVouch = 5s;

// An epoch is claimed only once the one before it is retired.
bool is_retired(const Group& group, HostId id, Epoch epoch) {
  if (group.revived.contains(id)) return epoch < group.revived.at(id).epoch;
  return epoch <= group.notice(id).retired || epoch < group.door(id);
}

// Any fewer copies could all be older than a grant.
bool is_proved(const Group& group, HostId id) {
  const SectorNo sector = group.cluster.layout.record(id);
  if (!group.is_damaged(sector)) return group.record(id).has_value();
  return group.are_most([&](const DiskCopy& disk) {
    const auto copy = disk.sector(sector);
    return copy && is_sound(*copy, group.cluster.id, sector) &&
           !group.marks().stale(disk.label().place);
  });
}

// The ID's records whose hosts may be running, though it has a higher record or verdict. One look
// cannot tell: see StrayRecords.
std::vector<Record> strays_of(const Group& group, HostId id) {
  std::vector<Record> records;
  for (const SectorView copy : group.intact(group.cluster.layout.record(id)))
    records.push_back(decode_record(copy));
  std::vector<Record> strays;
  std::ranges::copy_if(records, std::back_inserter(strays), [&](const Record& record) {
    const Incarnation host = record.stamp.incarnation();
    if (group.notice(id).has_verdict_on(record)) return false;
    size_t heirs = 0;
    for (const Record& other : records) {
      if (other.left && other.stamp.incarnation() == host) return false;
      heirs += succeeds(other, record) ? 1 : 0;
    }
    return heirs < (host.is_blind() ? majority_of(group.places().count()) : 1) &&
           (is_retired(group, id, host.epoch) || group.record(id)->stamp.incarnation() != host);
  });
  return strays;
}

// Arrays that are declared gone, and do not answer here.
DiskSet waived(const Group& group) {
  const Marks marks = group.marks();
  DiskSet gone;
  for (size_t place = 0; place < kMaxDisks; ++place) gone[place] = marks.gone(place);
  return gone & ~group.reached;
}

// Where the writes of the ID's dead holders may still land, as far as anybody has posted.
DiskSet undrained(const Group& group, HostId id, Epoch epoch) {
  const Notice notice = group.notice(id);
  const DiskSet all = group.places();
  const Epoch last_dead = is_retired(group, id, epoch) ? epoch : epoch - 1;
  return all & ~waived(group) & ~(notice.retired < last_dead ? DiskSet() : notice.drained);
}

// The IDs whose areas may say who holds those leases.
std::vector<HostId> ids_to_read(const Group& group, const std::vector<HostStatus>& hosts,
                                const std::vector<std::string>& leases) {
  std::vector<Filter::Positions> keys;
  for (const std::string& lease : leases) {
    for (const EntryState state : kHoldingStates)
      keys.push_back(Filter::positions(LeaseKey::of(lease), state));
  }
  std::vector<HostId> ids;
  for (const HostStatus& host : hosts) {
    if (is_retired(group, host.id, host.epoch) && undrained(group, host.id, host.epoch).none())
      continue;
    const Filter filter = group.record(host.id)->filter;
    const auto matches = [&](const Filter::Positions& key) { return filter.matches(key); };
    if (leases.empty() || std::ranges::any_of(keys, matches)) ids.push_back(host.id);
  }
  return ids;
}

Result<std::vector<LeaseStatus>> list_leases(const Group& group, const std::vector<HostId>& ids,
                                             const std::vector<std::string>& leases) {
  for (HostId id = 1; id <= group.cluster.layout.open_ids(); ++id) {
    const auto may_hold = [&](const Record& stray) { return may_hold_any(stray, leases); };
    if (std::ranges::any_of(strays_of(group, id), may_hold))
      return failure("{}: ask a host that has joined", describe_stray(id));
  }
  Directory directory({group.places(), group.step()});
  for (const HostId id : ids) {
    const std::optional<Record> record = group.record(id);
    if (!record) return failure("{}", describe_unknown_record(id));
    const Epoch epoch = record->stamp.epoch;
    const bool dead = is_retired(group, id, epoch);
    Area area = Area::of(*record);
    for (size_t index = 0; index < record->area_sectors; ++index) {
      const SectorNo sector = group.cluster.layout.area(id) + index;
      area.add(sector, group.newest(sector), record->area_stamp(index));
    }
    sort_by_name(area.entries);
    // The damaged copy may be the one that has a grant.
    for (const SectorNo sector : area.behind) {
      if (!dead && group.is_damaged(sector)) return failure("{}", describe_damage(sector, id));
    }
    if (const Result<> there = check_area_is_there(id, *record, group.pulse(id), area);
        !there && !dead)
      return tl::unexpected(there.error());
    directory.add(id, *record, area, dead, undrained(group, id, epoch), leases);
  }
  return directory.report(leases);
}

Task<> note_cordons(Group& group, std::vector<HostStatus>& hosts) {
  co_await group.read(std::vector(1, Layout::kCordons));
  CordonList list(group.cluster.origin);
  for (const Group::Member& member : group.members) {
    for (SectorNo sector = Layout::kCordons.first; sector < Layout::kCordons.end(); ++sector) {
      if (const auto copy = member.copy->sector(sector)) list.absorb(sector, *copy);
    }
  }
  for (HostStatus& host : hosts) host.cordoned = list.has(host.name);
}

DiskSet read_places(const Group& group) {
  DiskSet places;
  for (const Group::Member& member : group.members) places.set(member.copy->label().place);
  return places;
}

// A host joins only through a majority of open headers.
bool is_closed(const Group& group) {
  return group.are_most(
      [](const DiskCopy& disk) { return disk.label().state != Label::State::kOpen; });
}

}  // namespace

Task<Status> Observer::look(std::vector<std::string> leases) {
  Snapshot snapshot;
  co_await snapshot.take(scheduler_, disks_, connected_by_);
  ClusterStatus found;
  lacks_vouchers_ = false;
  Group* const group = snapshot.groups.empty() ? nullptr : &snapshot.groups.front();
  if (group != nullptr) watch_strays(*group);
  if (group == nullptr) {
    found.problem = "no disk that answers has a Tenure header";
  } else if (auto hosts = list_hosts(*group)) {
    found.hosts = std::move(*hosts);
    for (HostStatus& host : found.hosts) {
      const Pulse pulse = group->pulse(host.id);
      host.span = pulse.span;
      host.release = pulse.release;
      host.leases = pulse.leases;
    }
    const std::vector<HostId> ids = ids_to_read(*group, found.hosts, leases);
    co_await group->read_areas(ids);
    co_await note_cordons(*group, found.hosts);
    list_leases(*group, ids, leases)
        .map([&](std::vector<LeaseStatus> listed) { found.leases = std::move(listed); })
        .map_error([&](std::string why) { found.problem = std::move(why); });
    hear_vouchers(*group);
    if (lacks_vouchers_ && found.problem.empty()) {
      found.leases.clear();
      found.problem =
          "a disk is away, and no host vouches for enough of the others, so they may have lost a "
          "lease. Look again in a fence time";
    }
  } else {
    found.problem = hosts.error();
  }

  const std::vector<Status::Disk> disks = disk_table(snapshot);
  if (group != nullptr) {
    DiskSet usable;
    for (size_t place = 0; place < std::min(disks.size(), kMaxDisks); ++place)
      usable[place] = disks[place].state == "ok" || disks[place].state == "degraded";
    if (!group->step().is_most(usable, group->cluster.disks)) {
      found = {.problem =
                   "no majority of disks, so what they show may be out of date. "
                   "`tenure dump` shows it"};
    }
    if (snapshot.is_mostly_outdated()) {
      found = {.problem =
                   "most disks are from before the last maintenance: run `tenure maintain` again, "
                   "with every disk"};
    }
    if (std::ranges::any_of(snapshot.groups, [&](const Group& one) {
          return one.cluster.origin == group->cluster.origin && is_closed(one);
        }))
      found = {.problem = std::string(kClosedForMaintenance)};
    found.timers = group->marks().setting.applied_to(group->cluster.timers);
    found.ride_out = found.timers->ride_out();
    if (found.timers->by_intent) found.wanted_ride_out = found.ride_out;
    found.fence_limit =
        std::min<Duration>(group->cluster.fence_limit(), group->marks().limit.awaited);
    found.host_ids = group->cluster.layout.open_ids();
  }
  Status status = to_client(std::move(found));
  status.state = "outside";
  status.ages_are_known = seen_a_renewal_;
  status.disks = disks;
  if (group != nullptr) status.cluster = cluster_name(group->cluster.origin);
  co_return status;
}

Task<Status> Observer::look_until_sure(std::vector<std::string> leases) {
  vouched_.reset();
  for (const Time began = scheduler_.now();; co_await scheduler_.sleep(kBetweenLooks)) {
    Status status = co_await look(leases);
    const auto may_yet_renew = [&](const Status::Host& host) {
      return host.state == name_of(HostStatus::State::kUnknown) &&
             !is_late(host.renewed_ago_s,
                      slow_renew_s(status.timers->renew_s, status.timers->expiry_s));
    };
    if (lacks_vouchers_ &&
        scheduler_.now() < began + kTimeToVouch + from_seconds(status.timers->renew_s))
      continue;
    if (!status.problem.empty() && status.timers && may_revive_a_stray(status)) continue;
    if (std::ranges::none_of(status.hosts, may_yet_renew)) co_return status;
  }
}

void Observer::watch_strays(Group& group) {
  auto earlier = std::exchange(strays_, {});
  const Time now = scheduler_.now();
  for (HostId id = 1; id <= group.cluster.layout.open_ids(); ++id) {
    for (const Record& record : strays_of(group, id)) {
      const Incarnation host = record.stamp.incarnation();
      Stray& stray = earlier.try_emplace({id, host}, Stray{.since = now}).first->second;
      if (const Stamp renewal = group.pulse(id, host).stamp; renewal > stray.renewal)
        stray = {renewal, now, stray.rises + 1};
      if (stray.rises >= kRisesOfARunningHost) group.revived[id] = host;
      strays_[{id, host}] = stray;
    }
  }
}

bool Observer::may_revive_a_stray(const Status& status) const {
  return std::ranges::any_of(strays_, [&](const auto& one) {
    return one.second.rises < kRisesOfARunningHost &&
           !is_late(to_seconds(scheduler_.now() - one.second.since),
                    slow_renew_s(status.timers->renew_s, status.timers->expiry_s));
  });
}

Result<std::vector<HostStatus>> Observer::list_hosts(const Group& group) {
  if (std::exchange(cluster_, group.cluster.id) != group.cluster.id || !clock_) {
    clock_.emplace(scheduler_);
    sightings_.clear();
    seen_a_renewal_ = false;
  }
  std::map<HostId, Record> records;
  for (HostId id = 1; id <= group.cluster.layout.open_ids(); ++id) {
    std::optional<Record> record = group.record(id);
    if (!is_proved(group, id) && !is_retired(group, id, group.door(id)))
      return failure("{}", describe_unknown_record(id));
    if (!record || record->stamp.epoch == 0) continue;
    if (is_retired(group, id, record->stamp.epoch) && !strays_of(group, id).empty()) continue;
    clock_->observe(std::max(record->highest, group.pulse(id).clock), scheduler_.now());
    records.emplace(id, std::move(*record));
  }
  using State = HostStatus::State;
  const Generation pioneer = group.marks().pioneer;
  std::vector<HostStatus> hosts;
  for (const auto& [id, record] : records) {
    const Epoch epoch = record.stamp.epoch;
    const State unless_left = is_retired(group, id, epoch) ? State::kDead : State::kLive;
    const Pulse pulse = group.pulse(id);
    hosts.push_back({id, epoch, record.host_name, record.left ? State::kLeft : unless_left,
                     silence_of(id, record, pulse, unless_left == State::kLive ? pioneer : 0),
                     pulse.lacks});
  }
  for (HostStatus& host : hosts) {
    if (!seen_a_renewal_ && host.state == State::kLive) host.state = State::kUnknown;
  }
  return hosts;
}

// A disk that has just come back old looks like any other, unless all can be compared. If no host
// renews, the status says already that nothing is known of them.
void Observer::hear_vouchers(const Group& group) {
  if ((group.places() & ~read_places(group)).none() || !seen_a_renewal_) return;
  for (const auto& [id, sighting] : sightings_) {
    if (sighting.has_risen) vouched_ |= group.vouched_by(id);
  }
  lacks_vouchers_ = !group.step().is_most(vouched_, group.cluster.disks) &&
                    scheduler_.defends("observer-needs-vouchers");
}

Duration Observer::silence_of(HostId id, const Record& record, const Pulse& pulse,
                              Generation leapt_to) {
  const Time now = scheduler_.now();
  const Stamp renewal = std::max(pulse.stamp, {record.stamp.epoch, 0});
  const Generation renewed = std::max(pulse.clock, record.renewed);
  Sighting& sighting = sightings_.try_emplace(id, Sighting{renewal, now}).first->second;
  if (renewal > sighting.renewal) {
    sighting = {renewal, now, true};
    seen_a_renewal_ = true;
  }
  // See Roster::silence.
  if (renewed < leapt_to && scheduler_.defends("a-leap-is-no-silence")) return now - sighting.since;
  return std::max(Duration(static_cast<int64_t>(clock_->at(now) - renewed)), now - sighting.since);
}

}  // namespace tenure::inspect
