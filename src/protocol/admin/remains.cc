#include "protocol/admin/remains.h"

#include <algorithm>
#include <map>

#include "base/in_quotes.h"
#include "protocol/core/wall_floor.h"
#include "protocol/io/raw_disk.h"
#include "protocol/layout/pulse.h"
#include "protocol/layout/record.h"

namespace tenure {
namespace {

// Records that look whole may be those of a restored disk, and of one that missed the last grants.
// This covers half a year of those, and four hosts that leapt to a wrong wall clock meanwhile.
constexpr Generation kStep = (Generation{1} << 44) + 4 * kLongestWallLeap;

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
      remains.depth =
          std::max<size_t>(remains.depth, std::min(pulse.deepest_queue, kMostQueueBound));
    }
    const auto page = disk.intact(layout.notice_page(id));
    const Notice notice = page ? decode_notices(*page)[Layout::place_in_notice_page(id)] : Notice();
    const auto sector = disk.intact(layout.record(id));
    const Record record = sector ? decode_record(*sector) : Record();
    host.has_record = sector.has_value();
    host.may_live = !record.left && !notice.has_verdict_on(record);
    host.highest = std::max({host.highest, record.highest, notice.highest});
    host.name = record.host_name;
    remains.marks.setting = std::max(remains.marks.setting, record.setting);
  }
  return remains;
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

bool Remains::hides_record(HostId id) const {
  return id <= hosts.size() && !hosts[id - 1].has_record;
}

bool Remains::hides_every_record() const {
  return !sealed() && std::ranges::none_of(hosts, &Host::has_record);
}

size_t Remains::bad_sectors() const {
  size_t bad = 0;
  for (const Host& host : hosts) bad += !host.has_record + host.bad_doors;
  return bad;
}

// A disk that is known to have forgotten cannot stand in for one that is left out. Nor can one
// whose table does not match its header, which is what a run that wakes late can leave.
Result<> check_enough(std::span<const Remains> disks) {
  const uint32_t revision = newest_revision(disks);
  std::map<ClusterId, Marks> marks;
  for (const Remains& disk : disks) marks[disk.label.cluster.id].merge(disk.marks);
  const auto replaced = [](size_t place) {
    return failure(
        "disk {0} has been replaced or declared gone: list the new one, or add --without {0}",
        place);
  };
  size_t sound = 0;
  Marks newest;
  for (const Remains& disk : disks) {
    const Label& label = disk.label;
    const Marks& own = marks[label.cluster.id];
    if (own.level > kFeatureLevel) return failure("{}", kNeedsLaterRelease);
    const bool current = label.cluster.revision == revision && !disk.hides_every_record();
    if (current && label.copy < own.copies[label.place]) return replaced(label.place);
    if (current) newest.merge(own);
    sound += disk.sealed() || (current && !own.stale(label.place));
  }
  const Cluster& any = disks.front().label.cluster;
  // An older disk may also be a restored one, which the others may not be able to do without.
  for (const Remains& disk : disks) {
    const Label& label = disk.label;
    if (label.cluster.revision < revision && !disk.sealed() &&
        label.copy < newest.copies[label.place] && sound >= majority_of(any.disks))
      return replaced(label.place);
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

Generation floor_of(std::span<const Remains> disks) {
  const size_t majority = majority_of(disks.front().label.cluster.disks);
  Generation highest = 0;
  for (const Remains& disk : disks) highest = std::max(highest, disk.highest());
  const uint32_t revision = newest_revision(disks);
  for (HostId id = 1; id <= kMaxHostIds; ++id) {
    // A disk from an earlier revision may have been restored, and have lost this one's records.
    const auto shows = [&](const Remains& disk) {
      return disk.label.cluster.revision == revision && !disk.hides_record(id);
    };
    if (static_cast<size_t>(std::ranges::count_if(disks, shows)) < majority) return highest + kLeap;
  }
  return highest + kStep;
}

size_t depth_of(std::span<const Remains> disks) {
  size_t depth = 0;
  for (const Remains& disk : disks)
    depth = std::max<size_t>({depth, disk.depth, disk.label.cluster.queue_bound});
  return depth;
}

}  // namespace tenure
