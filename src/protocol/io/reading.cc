#include "protocol/io/reading.h"

#include <algorithm>

#include "protocol/layout/filler.h"

namespace tenure {

Reading::Reading(const Cluster& cluster, Ranges ranges, Time started)
    : cluster_(cluster.id),
      origin_(cluster.origin),
      wills_(cluster.layout.wills()),
      head_(cluster.layout.head()),
      majority_(majority_of(cluster.disks)),
      ranges_(std::move(ranges)),
      started_(started),
      intact_(ranges_.sectors()) {}

void Reading::add(size_t place, Buffer data) {
  answered_.set(place);
  // Disks usually agree. Then one copy needs its checksums tested, and stays in the processor's
  // cache.
  for (size_t other = 0; other < kMaxDisks; ++other) {
    if (!copies_[other] || *copies_[other] != *data) continue;
    for (uint8_t& disks : intact_) disks |= (disks >> other & 1U) << place;
    copies_[place] = copies_[other];
    return;
  }
  size_t index = 0;
  for (const Range range : ranges_) {
    for (SectorNo sector = range.first; sector < range.end(); ++sector, ++index) {
      const SectorView copy = sector_at(*data, index);
      // The wills' sectors start as filler, and outlast revisions.
      if (wills_.contains(sector) ? is_filler(copy) || is_intact(copy, origin_, sector)
                                  : is_intact(copy, cluster_, sector))
        intact_[index] |= 1U << place;
    }
  }
  copies_[place] = std::move(data);
}

void Reading::drop(size_t place) {
  if (!answered_[place]) return;
  for (uint8_t& disks : intact_) disks &= ~(1U << place);
  copies_[place] = nullptr;
  answered_.reset(place);
}

void Reading::rely_on(DiskSet trusted, DiskSet settled, bool everything) {
  trusted_ = trusted;
  settled_ = settled;
  everything_ = everything;
}

bool Reading::is_intact_on_a_majority_of(DiskSet disks) const {
  auto good = intact_.begin();
  for (const Range range : ranges_) {
    for (SectorNo sector = range.first; sector < range.end(); ++sector, ++good) {
      if ((DiskSet(*good) & disks).count() < majority_ && !head_.contains(sector)) return false;
    }
  }
  return true;
}

DiskSet Reading::at_least(SectorNo sector, Stamp stamp) const {
  DiskSet disks = intact(sector);
  for (size_t place = 0; place < kMaxDisks; ++place) {
    if (disks[place] && stamp_of(copy(place, sector)) < stamp) disks.reset(place);
  }
  return disks;
}

std::optional<SectorView> Reading::as_new_as(SectorNo sector, Stamp stamp) const {
  const std::optional<SectorView> copy = newest(sector, stamp.incarnation());
  return copy && stamp_of(*copy) >= stamp ? copy : std::nullopt;
}

std::optional<SectorView> Reading::newest(SectorNo sector,
                                          std::optional<Incarnation> writer) const {
  std::optional<SectorView> best;
  const DiskSet good = intact(sector);
  for (size_t place = 0; place < kMaxDisks; ++place) {
    if (!good[place]) continue;
    const SectorView candidate = copy(place, sector);
    if (best && best->data() == candidate.data()) continue;
    if (writer && stamp_of(candidate).incarnation() != writer) continue;
    if (!best || stamp_of(candidate) > stamp_of(*best)) best = candidate;
  }
  return best;
}

bool Reading::proves(Range sectors) const {
  for (SectorNo sector = sectors.first; sector < sectors.end(); ++sector) {
    if (!proves(sector) && !head_.contains(sector)) return false;
  }
  return true;
}

}  // namespace tenure
