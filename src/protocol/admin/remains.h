#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/io/ranges.h"
#include "protocol/layout/header.h"
#include "protocol/layout/notices.h"

namespace tenure {

// Nine years of the generation clock, which is as far as a lost record can have been ahead.
inline constexpr Generation kLeap = Generation{1} << 48;

// What hosts have left on one disk, read by that disk's own label.
struct Remains {
  struct Host {
    // A sector that it writes to renew.
    void add_renewal(SectorNo address, SectorView sector);
    void add_sign_of_life(SectorNo address, SectorView sector);

    bool has_record = false;        // With a good checksum.
    bool may_live = false;          // It has neither left nor had a verdict.
    bool lags_its_verdict = false;  // That tells of a record which this disk lacks.
    size_t bad_doors = 0;
    Generation highest = 0;
    std::string name;
    std::map<SectorNo, Bytes> signs_of_life;  // What could be read of the sectors that it writes.
    std::vector<SectorNo> unheard;            // Where it may renew, and reads fail.
  };

  bool sealed() const { return label.state == Label::State::kSealed; }

  bool missed_a_repair(const Marks& newest) const;
  bool may_have_hosts() const;
  // A host that has written between the two readings of this disk.
  std::optional<std::string> writer_since(const Remains& earlier) const;

  // At least every generation that it shows.
  Generation highest() const;
  bool hides_every_record() const;
  size_t bad_sectors() const;

  Label label;
  std::string lun;  // Its WWID, which a copy's label does not have.
  // A restore has given its revision up, whose number then counts as no higher than the newest.
  bool is_of_another_history = false;
  bool predates_added_disks = false;
  // Of these, a sealed disk has only the marks that its Seal keeps.
  std::vector<Host> hosts;  // From ID 1.
  Marks marks;
  size_t depth = 0;  // The deepest queue that any host has told of.
};

// The sectors that a disk's remains are decoded from.
struct SurveyedSectors {
  SectorView bytes(SectorNo sector) const { return sector_at(sectors, ranges.before(sector)); }
  std::optional<SectorView> intact(SectorNo sector) const {
    return is_intact(bytes(sector), cluster, sector) ? std::optional(bytes(sector)) : std::nullopt;
  }

  const Bytes& sectors;
  Ranges ranges;
  ClusterId cluster;
};

// From open_front_of the label's layout.
Remains decode_remains(const Label& label, const Bytes& front);

Remains remains_of_sealed(const Label& label);

// What all the disks that were read show together.
Marks newest_marks(std::span<const Remains> disks);
// `restored` is as in MaintenanceOptions.
Result<> check_enough(std::span<const Remains> disks, bool restored = false);
// An ID whose host could have renewed on a majority, between the two readings, with neither
// showing it.
std::optional<HostId> unheard_id(std::span<const Remains> before, std::span<const Remains> after);
// Whether a majority of the disks that vote is behind or left out, as after a restore, and some
// host fell silent on the rest.
bool may_have_lost_a_hosts_writes(std::span<const Remains> disks);
// Whether some ID's last record may be one that these disks do not show.
bool may_hide_a_record(std::span<const Remains> disks);

// Where the generations of a new revision start.
struct Floor {
  Generation generation = 0;
  // The disks have come further than the date allows. The floor is then only above what they show.
  bool is_clock_behind = false;
};
// With a right clock it is above every generation so far, even if the disks are from a backup.
Floor floor_of(std::span<const Remains> disks, WallTime now);
size_t depth_of(std::span<const Remains> disks);

}  // namespace tenure
