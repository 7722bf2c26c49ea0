#include "protocol/storage/reading.h"

namespace tenure {

Reading::Reading(const Cluster& cluster, Range range, Time started)
    : cluster_(cluster.id),
      majority_(cluster.disks / 2 + 1),
      range_(range),
      first_area_(cluster.layout.area(0).first),
      started_(started),
      intact_(range.count) {}

void Reading::add(size_t place, Buffer data) {
  for (uint32_t i = 0; i < range_.count; ++i) {
    const SectorView sector = sector_at(*data, i);
    const SectorNo address = range_.first + i;
    // Lease areas are too large to write at format time, so a blank block is an unused one.
    const bool unused = address >= first_area_ && is_blank(sector);
    intact_[i] =
        DiskSet(intact_[i]).set(place, unused || is_intact(sector, cluster_, address)).to_ulong();
  }
  copies_[place] = std::move(data);
  answered_.set(place);
}

std::optional<SectorView> Reading::newest(SectorNo sector) const {
  std::optional<SectorView> best;
  const DiskSet good = intact(sector);
  for (size_t place = 0; place < kMaxDisks; ++place) {
    if (!good[place]) continue;
    const SectorView candidate = copy(place, sector);
    if (!best || stamp_of(candidate) > stamp_of(*best)) best = candidate;
  }
  return best;
}

bool Reading::proves(Range sectors) const {
  for (SectorNo sector = sectors.first; sector < sectors.end(); ++sector) {
    if (!proves(sector)) return false;
  }
  return true;
}

}  // namespace tenure
