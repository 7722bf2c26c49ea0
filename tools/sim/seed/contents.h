#pragma once

#include <optional>

#include "sim/seed/minority.h"
#include "sim/world/faults.h"

namespace tenure::sim {

// Takes from `other` none, some or all of each region that a search reads.
Storage with_cache_of(Storage disk, Storage& other, const Layout& layout, Random& random);

// Faults that change what is on a disk. Each does nothing while another is under way.
class ContentFaults {
 public:
  ContentFaults(World& world, Faults& faults)
      : world_(world), context_(world.context()), faults_(faults) {}

  // Another cluster's disk, or a copy of another of ours, takes its place for a while.
  void wrong_disk(DiskNumber disk, Duration length);
  // Only these hosts have a blank or a wrong disk in its place. It may overlap any other fault.
  void wrong_path(const Hosts& hosts, DiskNumber disk, Duration length);
  // The disk comes back, after `age`, as it is now.
  void old_disk(DiskNumber disk, Duration age);
  // The same for two of five, the second `gap` after the first.
  void two_old_disks(DiskNumber first, DiskNumber second, Duration age, Duration gap);
  void restore(DiskNumber disk, const Storage& copy, const Faults::Notice& notice);
  // An operator repairs it.
  void empty_disk(DiskNumber disk);
  // The same at a new address, while the `laggards` go on using the old disk for a while.
  void replace_disk(DiskNumber disk, const Hosts& laggards, Duration length);
  // An operator replaces it with a disk at a new address, which the hosts must find. The old one
  // may have been lost already.
  void move_disk(DiskNumber disk, bool is_lost);
  void corrupt_sector(DiskNumber disk);

  bool idle() const { return !busy_; }
  // Whether a disk has lost writes and not caught up, so that the others should stay up.
  bool catching_up() const { return watch_.has_value(); }
  // Corruption went beyond a minority, so only safety can be demanded.
  bool progress_waived() const { return progress_waived_; }

  // Only a claimant of its ID rewrites a door, so until then its disk has not caught up.
  std::vector<HostId> ids_with_bad_doors() const;

 private:
  bool may_have_no_place(DiskNumber disk) const;
  bool may_forget(DiskNumber disk);
  Storage torn(DiskNumber disk, Storage old);
  SectorNo any_sector(Storage& storage);
  void replace(DiskNumber disk, Storage contents, Step returned);
  void follow(DiskNumber disk, bool lost_writes);
  void operate(DiskNumber disk);
  void keep_moving(DiskNumber disk, size_t lun);
  Hosts members_with_the_right(DiskNumber disk);
  bool has_no_header(DiskNumber disk);
  void wipe(DiskNumber disk);
  void waive_progress(DiskNumber disk, SectorNo sector);
  void finish(const Disks& disks);

  World& world_;
  Context& context_;
  Faults& faults_;
  std::vector<std::tuple<DiskNumber, SectorNo, Bytes>> bad_doors_;
  bool wiped_ = false;  // By the operator, after corruption.
  bool busy_ = false;
  std::optional<MinorityWatch> watch_;
  bool returned_ = false;  // And repaired, if it was empty.
  bool progress_waived_ = false;
};

}  // namespace tenure::sim
