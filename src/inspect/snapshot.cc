#include "inspect/snapshot.h"

#include <algorithm>

#include "inspect/parts.h"
#include "protocol/io/ranges.h"
#include "protocol/layout/cell.h"
#include "protocol/layout/filler.h"

namespace tenure::inspect {
namespace {

constexpr size_t kReadsAtOnce = 8;  // On each disk.
constexpr int kRoundsToSettle = 2;
// How much of an area is read when no copy of its record can say.
constexpr uint32_t kGuessedAreaSectors = 64;

bool is_by(SectorView sector, std::optional<Incarnation> only) {
  return !only || stamp_of(sector).incarnation() == only;
}

Pulse newest_pulse(const DiskCopy& copy, const Cluster& cluster, HostId id,
                   std::optional<Incarnation> only) {
  Pulse newest;
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    const SectorNo sector = cluster.layout.pulse(id, slot);
    const auto bytes = copy.sector(sector);
    if (bytes && is_intact(*bytes, cluster.id, sector) && is_by(*bytes, only) &&
        stamp_of(*bytes) > newest.stamp)
      newest = decode_pulse(*bytes);
  }
  return newest;
}

Task<> read_next(DiskCopy& copy, const std::vector<Range>& ranges, size_t& next) {
  while (next < ranges.size()) co_await copy.read(ranges[next++]);
}

}  // namespace

Task<> Group::read(std::vector<Range> ranges) const {
  std::vector<size_t> next(members.size());
  std::vector<Task<>> tasks;
  tasks.reserve(members.size() * kReadsAtOnce);
  for (size_t i = 0; i < members.size() * kReadsAtOnce; ++i) {
    tasks.push_back(read_next(*members[i % members.size()].copy, ranges, next[i % members.size()]));
  }
  co_await run_together(members.front().copy->scheduler(), std::move(tasks));
}

Step Group::step() const {
  Step step = marks().step;
  for (const Member& member : members) {
    if (member.copy->label().step.follows(step)) step = member.copy->label().step;
  }
  return step;
}

bool Group::are_most(const std::function<bool(const DiskCopy&)>& passes) const {
  DiskSet passed;
  for (const Member& member : members) {
    if (passes(*member.copy)) passed.set(member.copy->label().place);
  }
  return step().is_most(passed, cluster.disks);
}

Task<> Group::read_areas(const std::vector<HostId>& ids) {
  std::vector<Range> ranges;
  ranges.reserve(ids.size());
  for (const HostId id : ids) ranges.push_back(area(id));
  return read(std::move(ranges));
}

Task<> Group::settle(std::vector<HostId> ids) {
  for (int round = 0; round < kRoundsToSettle; ++round) {
    std::erase_if(ids, [this](HostId id) { return !copies_differ(id); });
    std::vector<Range> records;
    records.reserve(ids.size());
    for (const HostId id : ids) records.push_back({cluster.layout.record(id)});
    co_await read(std::move(records));
    co_await read_areas(ids);
  }
}

bool Group::copies_differ(HostId id) const {
  std::set<Stamp> stamps;
  const auto note = [&](SectorNo sector) {
    for (const SectorView copy : intact(sector)) stamps.insert(stamp_of(copy));
  };
  note(cluster.layout.record(id));
  const Range sectors = area(id);
  for (SectorNo sector = sectors.first; sector < sectors.end(); ++sector) note(sector);
  return stamps.size() > 1;
}

std::vector<SectorView> Group::intact(SectorNo sector) const {
  std::vector<SectorView> copies;
  for (const Member& member : members) {
    const auto copy = member.copy->sector(sector);
    if (copy && is_sound(*copy, cluster.id, sector)) copies.push_back(*copy);
  }
  return copies;
}

std::optional<SectorView> Group::newest(SectorNo sector) const {
  const std::vector<SectorView> copies = intact(sector);
  if (copies.empty()) return std::nullopt;
  return std::ranges::max(copies, {}, stamp_of);
}

std::optional<Incarnation> Group::holder(HostId id) const {
  return revived.contains(id) ? std::optional(revived.at(id)) : std::nullopt;
}

std::optional<SectorView> Group::newest(SectorNo sector, HostId id) const {
  std::vector<SectorView> copies = intact(sector);
  std::erase_if(copies, [&](SectorView copy) { return !is_by(copy, holder(id)); });
  if (copies.empty()) return std::nullopt;
  return std::ranges::max(copies, {}, stamp_of);
}

bool Group::is_damaged(SectorNo sector) const {
  return std::ranges::any_of(members, [&](const Member& member) {
    const auto copy = member.copy->sector(sector);
    return copy ? !is_unused(*copy) && !is_sound(*copy, cluster.id, sector)
                : member.copy->unreadable().contains(sector);
  });
}

std::optional<Record> Group::record(HostId id) const {
  const auto sector = newest(cluster.layout.record(id), id);
  return sector ? std::optional(decode_record(*sector)) : std::nullopt;
}

Pulse Group::pulse(HostId id, std::optional<Incarnation> only) const {
  Pulse newest;
  for (const Member& member : members) {
    const Pulse found = newest_pulse(*member.copy, cluster, id, only);
    if (found.stamp > newest.stamp) newest = found;
  }
  return newest;
}

DiskSet Group::vouched_by(HostId id) const {
  const Stamp newest = pulse(id).stamp;
  DiskSet places;
  for (const Member& member : members) {
    const Pulse found = newest_pulse(*member.copy, cluster, id, holder(id));
    if (found.stamp == newest && found.vouches) places.set(member.copy->label().place);
  }
  return places;
}

// The last one may still be on its way, and a slow disk gets few. A bad slot is reported as that.
bool Group::lacks_renewals(const DiskCopy& copy, HostId id) const {
  const SectorNo first = cluster.layout.pulse(id, 0);
  if (const auto bytes = copy.sector(first); !bytes || !is_intact(*bytes, cluster.id, first))
    return false;
  const Pulse here = newest_pulse(copy, cluster, id, holder(id));
  const Pulse newest = pulse(id);
  const Pulse since = here.stamp.incarnation() == newest.stamp.incarnation() ? here : Pulse();
  const uint64_t behind = newest.stamp.count() - since.stamp.count();
  const uint8_t lag = newest.lags[copy.label().place];
  const bool lacks_what_it_took = lag != 0 && behind > lag + 1U;
  const bool is_old = newest.age - since.age > cluster.timers.refresh() - cluster.timers.renew / 2;
  return (lacks_what_it_took || (behind > 1 && is_old)) && newest.stamp.epoch > notice(id).retired;
}

Range Group::area(HostId id) const {
  const std::vector<SectorView> copies = intact(cluster.layout.record(id));
  Range range{cluster.layout.area(id), copies.empty() && door(id) > 0 ? kGuessedAreaSectors : 0};
  for (const SectorView copy : copies) {
    range.count = std::max<uint32_t>(range.count, decode_record(copy).area_sectors);
  }
  return range;
}

Notice Group::notice(HostId id) const {
  Notice merged;
  for (const SectorView copy : intact(cluster.layout.notice_page(id))) {
    merged.merge(decode_notices(copy)[Layout::place_in_notice_page(id)]);
  }
  return merged;
}

Marks Group::marks() const {
  Marks merged;
  for (const SectorView copy : intact(cluster.layout.marks())) merged.merge(decode_marks(copy));
  return merged;
}

Epoch Group::door(HostId id) const {
  Epoch highest = 0;
  const Range doors = cluster.layout.doors(id);
  for (SectorNo sector = doors.first; sector < doors.end(); ++sector) {
    if (const auto copy = newest(sector)) highest = std::max(highest, stamp_of(*copy).epoch);
  }
  return highest;
}

Task<> Snapshot::take(Scheduler& scheduler, const std::vector<Disk*>& listed, Time deadline,
                      HostId host_ids) {
  std::vector<Task<>> openings;
  openings.reserve(listed.size());
  for (Disk* disk : listed) openings.push_back(disks.emplace_back(scheduler, *disk).open(deadline));
  co_await run_together(scheduler, std::move(openings));
  form_groups(host_ids);
  for (Group& group : groups) {
    Layout& layout = group.cluster.layout;
    if (layout.gated_ids > 0) co_await group.read({layout.head()});
    for (uint32_t gate = 0; layout.gated_ids > 0 && gate < Layout::kGates; ++gate) {
      const std::vector<SectorView> copies = group.intact(layout.gate(gate));
      if (copies.size() < group.members.size() || std::ranges::any_of(copies, is_open_gate))
        layout.open(gate);
    }
    const Ranges front = open_front_of(layout);
    co_await group.read(std::vector(front.begin(), front.end()));
  }
}

bool Snapshot::is_outdated(const DiskCopy& copy) const {
  return !groups.empty() && copy.label().cluster.id != groups.front().cluster.id &&
         copy.label().predates(groups.front().cluster);
}

bool Snapshot::is_mostly_outdated() const {
  const size_t outdated = std::ranges::count_if(disks, [this](const DiskCopy& copy) {
    return is_outdated(copy) && groups.front().step().has_place(copy.label().place);
  });
  return outdated > 0 && outdated >= majority_of(groups.front().places().count());
}

void Snapshot::form_groups(HostId host_ids) {
  for (size_t number = 0; number < disks.size(); ++number) {
    DiskCopy& copy = disks[number];
    if (!copy.cluster_id()) continue;
    auto group = std::ranges::find(groups, *copy.cluster_id(),
                                   [](const Group& known) { return known.cluster.id; });
    if (group == groups.end()) {
      group = groups.emplace(group);
      group->cluster = {.id = *copy.cluster_id(), .layout = {host_ids}};
    }
    group->members.push_back({number, &copy});
    if (copy.label().kind == Label::Kind::kTenure) group->cluster = copy.label().cluster;
  }
  std::erase_if(groups, [](const Group& group) { return group.cluster.layout.host_ids == 0; });
  std::ranges::sort(groups, {}, [](const Group& group) {
    return std::pair(-std::ssize(group.members), group.members.front().number);
  });
  if (groups.empty()) return;
  for (Group& group : groups) {
    for (const Group::Member& member : group.members) group.reached.set(member.copy->label().place);
    if (disks.size() != places_up_to_the_last(group.places())) continue;
    for (size_t place = 0; place < disks.size(); ++place) {
      if (disks[place].label().kind != Label::Kind::kUnread) group.reached.set(place);
    }
  }
  // However many disks are from before a maintenance, they show nothing of today's leases.
  const auto newest = std::ranges::max_element(groups, {}, [this](const Group& group) {
    return group.cluster.follows(groups.front().cluster) ? group.cluster.revision : 0;
  });
  std::rotate(groups.begin(), newest, newest + 1);
}

}  // namespace tenure::inspect
