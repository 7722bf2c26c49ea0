#include "protocol/admin/remains.h"

#include <algorithm>
#include <map>

#include "base/in_quotes.h"
#include "protocol/io/raw_disk.h"
#include "protocol/layout/pulse.h"
#include "protocol/layout/record.h"
#include "protocol/layout/wall_floor.h"

namespace tenure {
namespace {

uint32_t newest_revision(std::span<const Remains> disks) {
  uint32_t revision = 0;
  for (const Remains& disk : disks) {
    if (!disk.hides_every_record()) revision = std::max(revision, disk.label.cluster.revision);
  }
  return revision;
}

}  // namespace

void Remains::Host::add_renewal(SectorNo address, SectorView sector) {
  if (is_unreadable(sector)) unheard.push_back(address);
  add_sign_of_life(address, sector);
}

void Remains::Host::add_sign_of_life(SectorNo address, SectorView sector) {
  if (!is_unreadable(sector)) signs_of_life.emplace(address, Bytes(sector.begin(), sector.end()));
}

Remains decode_remains(const Label& label, const Bytes& front) {
  const Layout& layout = label.cluster.layout;
  const SurveyedSectors disk{front, open_front_of(layout), label.cluster.id};
  Remains remains{label};
  if (const auto marks = disk.intact(layout.marks())) remains.marks = decode_marks(*marks);
  for (HostId id = 1; id <= layout.open_ids(); ++id) {
    Remains::Host& host = remains.hosts.emplace_back();
    host.bad_doors = !disk.intact(layout.door(id, 0)) + !disk.intact(layout.door(id, 1));
    host.add_sign_of_life(layout.record(id), disk.bytes(layout.record(id)));
    for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
      const SectorNo address = layout.pulse(id, slot);
      host.add_renewal(address, disk.bytes(address));
      const Pulse pulse = disk.intact(address) ? decode_pulse(disk.bytes(address)) : Pulse();
      host.highest = std::max({host.highest, pulse.clock, pulse.saved});
      remains.marks.setting = std::max(remains.marks.setting, pulse.setting);
      remains.marks.limit = remains.marks.limit.with(pulse.limit);
      if (pulse.step.follows(remains.marks.step)) remains.marks.step = pulse.step;
      remains.depth =
          std::max<size_t>(remains.depth, std::min(pulse.deepest_queue, kMostQueueBound));
    }
    const auto page = disk.intact(layout.notice_page(id));
    const Notice notice = page ? decode_notices(*page)[Layout::place_in_notice_page(id)] : Notice();
    const auto sector = disk.intact(layout.record(id));
    const Record record = sector ? decode_record(*sector) : Record();
    host.has_record = sector.has_value();
    host.may_live = !record.left && !notice.has_verdict_on(record);
    host.lags_its_verdict = notice.highest > std::max(host.highest, record.highest);
    host.highest = std::max({host.highest, record.highest, notice.highest});
    host.name = record.host_name;
    remains.marks.setting = std::max(remains.marks.setting, record.setting);
  }
  return remains;
}

Remains remains_of_sealed(const Label& label) {
  const Seal& seal = label.seal;
  return {.label = label,
          .marks = {.copies = seal.copies,
                    .admitted = seal.copies,
                    .luns = seal.luns,
                    .setting = seal.setting}};
}

// An upgrade rounds the copy numbers of format 1 up, and may have done so on the other disks.
bool Remains::missed_a_repair(const Marks& newest) const {
  return label.copy + (sealed() ? label.copy % 2 : 0) < newest.copies[label.place];
}

bool Remains::may_have_hosts() const { return std::ranges::any_of(hosts, &Host::may_live); }

std::optional<std::string> Remains::writer_since(const Remains& earlier) const {
  // A host has opened a gate.
  if (hosts.size() > earlier.hosts.size()) return "a new host";
  for (size_t index = 0; index < hosts.size(); ++index) {
    const auto& before = earlier.hosts[index].signs_of_life;
    const auto changed = [&](const auto& sign) {
      return before.contains(sign.first) && before.at(sign.first) != sign.second;
    };
    if (std::ranges::none_of(hosts[index].signs_of_life, changed)) continue;
    return fmt::format("host {} (ID {})", in_quotes(hosts[index].name), index + 1);
  }
  return std::nullopt;
}

Generation Remains::highest() const {
  Generation highest = label.cluster.floor;
  for (const Host& host : hosts) highest = std::max(highest, host.highest);
  return highest;
}

bool Remains::hides_every_record() const {
  return !sealed() && std::ranges::none_of(hosts, &Host::has_record);
}

size_t Remains::bad_sectors() const {
  size_t bad = 0;
  for (const Host& host : hosts) bad += !host.has_record + host.bad_doors;
  return bad;
}

Marks newest_marks(std::span<const Remains> disks) {
  const uint32_t revision = newest_revision(disks);
  Marks newest;
  for (const Remains& disk : disks) {
    if (disk.label.cluster.revision == revision && !disk.is_of_another_history)
      newest.merge(disk.marks);
  }
  return newest;
}

// A disk that is known to have forgotten cannot stand in for one that is left out. Nor can one
// whose table does not match its header, which is what a run that wakes late can leave.
Result<> check_enough(std::span<const Remains> disks, bool restored) {
  const uint32_t revision = newest_revision(disks);
  const Cluster& any = disks.front().label.cluster;
  const Marks newest = newest_marks(disks);
  std::map<ClusterId, Marks> marks;
  for (const Remains& disk : disks) marks[disk.label.cluster.id].merge(disk.marks);
  size_t sound = 0;
  size_t behind = 0;
  for (const Remains& disk : disks) {
    const Label& label = disk.label;
    const Marks& own = marks[label.cluster.id];
    if (own.level > kFeatureLevel) return failure("{}", kNeedsLaterRelease);
    if (disk.highest() > std::numeric_limits<Generation>::max() / 2)
      return failure("disk {} shows a generation that leaves no room for more", label.place);
    const bool current = label.cluster.revision == revision && !disk.is_of_another_history &&
                         !disk.missed_a_repair(newest);
    sound += disk.sealed() || (current && !disk.hides_every_record() && !own.stale(label.place));
    behind += label.seal.was_behind || disk.missed_a_repair(newest) || (!current && !disk.sealed());
  }
  // A retired LUN has the same bytes as one that has been restored to before its repair. It is
  // taken only if the others cannot do without it, and it is known to be the one that was repaired.
  const bool most_are_restored = disks.size() == any.disks && behind >= majority_of(any.disks);
  for (const Remains& disk : disks) {
    const Label& label = disk.label;
    const bool is_needed =
        most_are_restored || (label.cluster.revision != revision && sound < majority_of(any.disks));
    if (!disk.missed_a_repair(newest)) continue;
    // One from before disks were added can keep every host from joining, so leaving it out would
    // not help.
    if ((!is_needed && !disk.predates_added_disks) ||
        newest.names_another_lun(label.place, disk.lun)) {
      return failure(
          "disk {0} has been replaced or declared gone: list the new one, or add --without {0}{1}",
          label.place,
          most_are_restored ? ". If most disks are clones from a backup, leave out the others"
                            : "");
    }
    // With no WWID, a LUN can be replaced behind its address, and nothing shows it.
    if (!restored && (!is_needed || disk.lun.empty() || !newest.names_lun(label.place, disk.lun))) {
      return failure(
          "disk {} has been replaced, and this may be the old LUN: list the new one. If this is "
          "the new one, restored from a backup, add --restored",
          label.place);
    }
  }
  if (sound >= (disks.size() == any.disks ? 1 : majority_of(any.disks))) return {};
  return failure(
      "only {} of the {} disks can be relied on, as the rest are left out or have lost writes",
      sound, any.disks);
}

std::optional<HostId> unheard_id(std::span<const Remains> before, std::span<const Remains> after) {
  const size_t all = after.front().label.cluster.disks;
  for (HostId id = 1; id <= kMaxHostIds; ++id) {
    const auto is_deaf = [id](const Remains& disk) {
      return id <= disk.hosts.size() && !disk.hosts[id - 1].unheard.empty();
    };
    size_t deaf = all - after.size();
    for (size_t index = 0; index < after.size(); ++index)
      deaf += is_deaf(before[index]) || is_deaf(after[index]);
    if (deaf >= majority_of(all)) return id;
  }
  return std::nullopt;
}

bool may_have_lost_a_hosts_writes(std::span<const Remains> disks) {
  const auto progress = [](const Remains& disk) {
    return disk.is_of_another_history ? 0 : disk.highest();
  };
  const Remains& furthest = *std::ranges::max_element(disks, {}, progress);
  const Cluster& cluster = furthest.label.cluster;
  const Generation lately = furthest.highest() - 2 * cluster.timers.slow_renew().count();
  std::vector<const Remains*> current;
  // No host has counted on a disk since it went out, and the rest were given what the dead left.
  const DiskSet out = newest_marks(disks).step.out;
  const size_t voters = cluster.disks - out.count();
  size_t behind = voters;
  for (const Remains& disk : disks) {
    if (progress(disk) < lately) continue;
    current.push_back(&disk);
    if (!out[disk.label.place]) --behind;
  }
  if (furthest.sealed() || behind < majority_of(voters)) return false;
  for (const Remains& any : disks) {
    for (size_t index = 0; any.label.cluster.id == cluster.id && index < any.hosts.size();
         ++index) {
      const Remains::Host& seen = any.hosts[index];
      const auto missed_it = [&](const Remains* disk) {
        if (index >= disk->hosts.size()) return seen.may_live;
        const Remains::Host& host = disk->hosts[index];
        return host.lags_its_verdict || (host.may_live && host.highest < lately) ||
               (seen.may_live && host.highest < seen.highest);
      };
      if (std::ranges::all_of(current, missed_it)) return true;
    }
  }
  return false;
}

// A majority is not enough: one of those may have been restored, and the other have missed the last
// record.
bool may_hide_a_record(std::span<const Remains> disks) {
  const uint32_t revision = newest_revision(disks);
  const auto may_hide_one = [&](const Remains& disk) {
    return disk.label.cluster.revision != revision ||
           !std::ranges::all_of(disk.hosts, &Remains::Host::has_record);
  };
  return disks.size() < disks.front().label.cluster.disks ||
         std::ranges::any_of(disks, may_hide_one);
}

// A step of any fixed size would put this revision ahead of one that is later made from an older
// backup. So the floors of all revisions lie on one line, which rises faster than any host's clock.
Floor floor_of(std::span<const Remains> disks, WallTime now) {
  Generation highest = 0;
  for (const Remains& disk : disks) highest = std::max(highest, disk.highest());
  Generation reach = 0;
  Generation line = 0;
  for (const Remains& disk : disks) {
    const Cluster& cluster = disk.label.cluster;
    if (disk.label.is_old()) {
      line = std::max(line, first_floor(now));
      reach = std::max(reach, first_floor(now));
      continue;
    }
    // A clock that is centuries ahead must not use up the generations.
    const Generation elapsed = std::min<Generation>(
        std::max(now - plausible(cluster.dated), 0us).count(), highest - cluster.floor + kLeap);
    const WallTime latest = plausible(cluster.dated) + Duration(elapsed);
    reach = std::max(reach, wall_floor(cluster, latest));
    line = std::max(
        {line, cluster.floor + kPaceOfFloors * elapsed, first_floor(std::min(now, latest))});
  }
  return {std::max(line, highest + 1), reach <= highest};
}

size_t depth_of(std::span<const Remains> disks) {
  size_t depth = 0;
  for (const Remains& disk : disks)
    depth = std::max<size_t>({depth, disk.depth, disk.label.cluster.queue_bound});
  return depth;
}

}  // namespace tenure
