#pragma once

#include <array>
#include <optional>
#include <vector>

#include "protocol/layout/header.h"

namespace tenure {

// The copies of some sectors that one round of reads brought back.
class Reading {
 public:
  Reading(const Cluster& cluster, Range range, Time started);

  void add(size_t place, Buffer data);
  // Notes how far the disks could be relied on when the reading started.
  void rely_on(DiskSet trusted, DiskSet settled, bool everything);

  Range range() const { return range_; }
  // No request was sent before this.
  Time started() const { return started_; }
  DiskSet answered() const { return answered_; }
  DiskSet settled() const { return settled_; }

  // The disks whose copy has a good checksum. The others say nothing about this sector.
  DiskSet intact(SectorNo sector) const { return intact_[sector - range_.first]; }
  SectorView copy(size_t place, SectorNo sector) const {
    return sector_at(*copies_[place], sector - range_.first);
  }
  // The disks on which it was never written.
  DiskSet blank(SectorNo sector) const;
  DiskSet at_least(SectorNo sector, Stamp stamp) const;
  // The intact copy with the highest stamp.
  std::optional<SectorView> newest(SectorNo sector) const;

  // Whether the sector, taken with what the last audit saw, shows every write that was durable at
  // the start.
  bool proves(SectorNo sector) const { return (intact(sector) & trusted_).count() >= majority_; }
  bool proves(Range sectors) const;
  // Whether no disk can have a copy that it lacks.
  bool is_exhaustive(SectorNo sector, DiskSet excused = {}) const {
    return everything_ && (intact(sector) | excused) == answered_;
  }
  // Whether it shows, on its own, every write that a live host relied on at the start.
  bool proves_alone(SectorNo sector) const;

 private:
  ClusterId cluster_;
  size_t majority_;
  Range range_;

  Time started_;
  DiskSet answered_;
  DiskSet trusted_;
  DiskSet settled_;
  bool everything_ = false;
  std::array<Buffer, kMaxDisks> copies_;
  std::vector<uint8_t> intact_;
};

}  // namespace tenure
