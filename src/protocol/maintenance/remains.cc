#include "protocol/maintenance/remains.h"

#include <algorithm>
#include <map>

#include "base/in_quotes.h"

namespace tenure {
namespace {

// Nine years of the generation clock, which is as far as a lost record can have been ahead.
constexpr Generation kLeap = Generation{1} << 48;

uint32_t newest_revision(std::span<const Remains> disks) {
  uint32_t revision = 0;
  for (const Remains& disk : disks) {
    if (!disk.hides_every_record()) revision = std::max(revision, disk.label().cluster.revision);
  }
  return revision;
}

}  // namespace

SectorView Remains::bytes(SectorNo sector) const {
  return sector_at(*survey_, sector - layout().survey().first);
}

bool Remains::intact(SectorNo sector) const {
  return is_intact(bytes(sector), label_.cluster.id, sector);
}

Record Remains::record(HostId id) const {
  return intact(layout().record(id)) ? decode_record(bytes(layout().record(id))) : Record();
}

Notice Remains::notice(HostId id) const {
  const SectorNo page = layout().notice_page(id);
  return intact(page) ? decode_notices(bytes(page))[Layout::place_in_notice_page(id)] : Notice();
}

Marks Remains::marks() const {
  return !sealed() && intact(layout().marks()) ? decode_marks(bytes(layout().marks())) : Marks();
}

bool Remains::may_have_hosts() const {
  for (HostId id = 1; id <= ids(); ++id) {
    const Record host = record(id);
    if (!host.left && host.stamp.epoch > notice(id).retired) return true;
  }
  return false;
}

std::optional<std::string> Remains::writer_since(const Remains& earlier) const {
  for (HostId id = 1; id <= ids(); ++id) {
    const SectorNo sector = layout().record(id);
    if (std::ranges::equal(bytes(sector), earlier.bytes(sector))) continue;
    return fmt::format("host {} (ID {})", in_quotes(record(id).host_name), id);
  }
  return std::nullopt;
}

Generation Remains::highest() const {
  Generation highest = label_.cluster.floor;
  for (HostId id = 1; id <= ids(); ++id)
    highest = std::max({highest, record(id).highest, notice(id).highest});
  return highest;
}

bool Remains::hides_record(HostId id) const { return id <= ids() && !intact(layout().record(id)); }

bool Remains::hides_every_record() const {
  for (HostId id = 1; id <= ids(); ++id) {
    if (!hides_record(id)) return false;
  }
  return !sealed();
}

size_t Remains::bad_sectors() const {
  size_t bad = 0;
  for (HostId id = 1; id <= ids(); ++id) {
    bad += hides_record(id) + !intact(layout().door(id, 0)) + !intact(layout().door(id, 1));
  }
  return bad;
}

// A disk that is known to have forgotten cannot stand in for one that is left out. Nor can one
// whose table does not match its header, which is what a run that wakes late can leave.
Result<> check_enough(std::span<const Remains> disks) {
  const uint32_t revision = newest_revision(disks);
  std::map<ClusterId, Marks> marks;
  for (const Remains& disk : disks) marks[disk.label().cluster.id].merge(disk.marks());
  size_t sound = 0;
  for (const Remains& disk : disks) {
    const Label& label = disk.label();
    const Marks& own = marks[label.cluster.id];
    const bool current = label.cluster.revision == revision && !disk.hides_every_record();
    if (current && label.copy < own.copies[label.place])
      return failure("disk {} has been replaced: list the new one", label.place);
    sound += disk.sealed() || (current && !own.stale(label.place));
  }
  const Cluster& any = disks.front().label().cluster;
  if (sound >= (disks.size() == any.disks ? 1 : majority_of(any.disks))) return {};
  return failure(
      "only {} of the {} disks can be relied on, as the rest are left out or have lost writes",
      sound, any.disks);
}

Generation floor_of(std::span<const Remains> disks) {
  const size_t majority = majority_of(disks.front().label().cluster.disks);
  Generation highest = 0;
  for (const Remains& disk : disks) highest = std::max(highest, disk.highest());
  const uint32_t revision = newest_revision(disks);
  for (HostId id = 1; id <= kMaxHostIds; ++id) {
    // A disk from an earlier revision may have been restored, and have lost this one's records.
    const auto shows = [&](const Remains& disk) {
      return disk.label().cluster.revision == revision && !disk.hides_record(id);
    };
    if (static_cast<size_t>(std::ranges::count_if(disks, shows)) < majority) return highest + kLeap;
  }
  return highest;
}

}  // namespace tenure
