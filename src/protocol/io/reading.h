#pragma once

#include <array>
#include <optional>
#include <vector>

#include "protocol/io/ranges.h"
#include "protocol/layout/header.h"

namespace tenure {

// The copies of some sectors that one round of reads brought back.
class Reading {
 public:
  Reading(const Cluster& cluster, Ranges ranges, Time started);

  void add(size_t place, Buffer data);
  void drop(size_t place);
  // Notes how far the disks could be relied on when the reading started.
  void rely_on(DiskSet trusted, DiskSet settled, bool everything);

  // Only those disks count towards a proof, and that many of them make one.
  void count_among(DiskSet voters, size_t majority) {
    voters_ = voters;
    majority_ = majority;
  }

  const Ranges& ranges() const { return ranges_; }
  // For a reading of one range.
  Range range() const { return *ranges_.begin(); }
  uint32_t sectors() const { return intact_.size(); }
  bool contains(SectorNo sector) const { return ranges_.contains(sector); }
  // No request was sent before this.
  Time started() const { return started_; }
  DiskSet answered() const { return answered_; }
  DiskSet trusted() const { return trusted_; }
  DiskSet settled() const { return settled_; }

  // The disks whose copy has a good checksum. The others say nothing about this sector, and none
  // does if it was not read, as when a gate has opened since.
  DiskSet intact(SectorNo sector) const {
    const std::optional<size_t> index = ranges_.find(sector);
    return index ? intact_[*index] : 0;
  }
  bool is_intact_on(DiskSet disks) const {
    return std::ranges::all_of(intact_, [disks](DiskSet good) { return (disks & ~good).none(); });
  }
  bool is_intact_on_a_majority_of(DiskSet disks) const;
  SectorView copy(size_t place, SectorNo sector) const {
    return sector_at(*copies_[place], ranges_.before(sector));
  }
  DiskSet at_least(SectorNo sector, Stamp stamp) const;
  // The newest such copy that the same incarnation wrote.
  std::optional<SectorView> as_new_as(SectorNo sector, Stamp stamp) const;
  // The intact copy with the highest stamp, of all or of those that one incarnation wrote.
  std::optional<SectorView> newest(SectorNo sector, std::optional<Incarnation> writer = {}) const;

  // Whether the sector, taken with what the last audit saw, shows every write that was durable at
  // the start.
  bool proves(SectorNo sector, DiskSet excused = {}) const {
    return ((intact(sector) | excused) & trusted_ & voters_).count() >= majority_;
  }
  bool proves(Range sectors) const;
  // Whether no disk can have a copy that it lacks.
  bool is_exhaustive(SectorNo sector, DiskSet excused = {}) const {
    return everything_ && (intact(sector) | excused) == answered_;
  }

 private:
  ClusterId cluster_;
  ClusterId origin_;
  Range wills_;
  Range head_;  // A bad sector there counts as stale or open, so it needs no proof.
  DiskSet voters_ = ~DiskSet();
  size_t majority_;
  Ranges ranges_;

  Time started_;
  DiskSet answered_;
  DiskSet trusted_;
  DiskSet settled_;
  bool everything_ = false;
  std::array<Buffer, kMaxDisks> copies_;
  std::vector<uint8_t> intact_;
};

}  // namespace tenure
