#pragma once

#include <map>
#include <set>

#include "protocol/io/quorum_read.h"
#include "protocol/layout/record.h"

namespace tenure {

class Roster;

// A dead host's pulse rises too: at the first look, and if another disk answers or a write is late.
inline constexpr int kRisesOfARunningHost = 4;

// If a majority has such a `later` record, the host of `earlier` has ended, and has an heir.
bool succeeds(const Record& later, const Record& earlier);
// Whether its host may have any of those leases, or any at all if none is named.
bool may_hold_any(const Record& record, std::span<const std::string> leases);
std::string describe_stray(HostId id);

// A blind host may win an epoch that a disk which it could not read shows as another's, or as over.
// So a higher epoch is no proof that it has ended: a verdict must name its incarnation.
//
// The roster goes by the highest record and verdict of each ID. A blind host's record is a *stray*
// if either is another host's, until a majority shows an heir. So is any other host's, if it is
// later than both. A stray is simply one more host:
//
// - It keeps its leases and its ID, until a verdict names it or its ring is still for a fence time.
// - After that, its generations and taken offers count, and it needs drains of its own.
// - If it goes on renewing, the roster takes it back once the other host has had its verdict.
class StrayRecords {
 public:
  StrayRecords(Disks& disks, Roster& roster);

  // The roster calls these when it has read the ID's record, when the ID's notice changes, and
  // before its record gives way to another incarnation's.
  void look_at(const Reading& reading, HostId id);
  void review(HostId id);
  void note_replacement(HostId id, const Record& next);

  // The ID of a stray that may be running, and may hold one of those leases: see may_hold_any.
  std::optional<HostId> holder_of(std::span<const std::string> leases) const;
  bool may_run(HostId id) const;
  std::vector<HostId> running() const;
  bool contains(HostId id) const {
    return strays_.lower_bound({id, {}}) != strays_.lower_bound({id + 1, {}});
  }
  // Whether a ballot that read the table then may have missed a stray's last record, or its heir's.
  bool changed_since(Time time) const { return changed_ > time; }

  // At least every generation of a stray.
  Generation floor() const { return floor_; }
  // The disks on which no write of the ID's strays can land any more.
  DiskSet drained(HostId id) const;
  // These start drain checks on the disks where a stray's write may land, and return them.
  DiskSet drain(HostId id);
  DiskSet drain(const LeaseKey& lease, DiskSet wanted);
  // Whether a stray may have taken that offer, and whether its area shows that it did.
  bool may_have_taken(const LeaseKey& lease, Generation offer) const;
  Task<bool> has_taken(std::string lease, Generation offer);
  // What the ID's next holder inherits from its strays.
  Filter filter(HostId id) const;

 private:
  using Key = std::pair<HostId, Incarnation>;
  struct Stray {
    Record record;
    Stamp pulse;             // Its newest.
    Time pulse_seen;         // When this host first saw that.
    int rises = 0;           // How many looks have found a newer pulse.
    Time ended_by = kNever;  // Drain checks count from then.
    DiskSet drained;         // As its own verdict says.
  };

  bool is_stray_beside(const Record& record, const Record& highest) const;
  bool doubts_the_heir(const Reading& reading, HostId id, const Record& record) const;
  bool is_known_to_have_ended(HostId id) const;
  void add(HostId id, const Record& record);
  void post_if_stranded(HostId id, Incarnation host);
  Task<> post_once_drained(HostId id, Record record);
  void post_as_stranded(HostId id, Incarnation host);
  DiskSet drain(const Stray& stray, DiskSet wanted);
  Task<> keep_watching();
  void watch(const Reading& reading, HostId id, Stray& stray);
  void name_if_ended(HostId id);
  void revive_if_renewing(HostId id);

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_;
  std::map<Key, Stray> strays_;
  std::set<Key> succeeded_;
  std::set<Key> posted_;
  Generation floor_ = 0;
  Time changed_ = kLongAgo;
  Signal added_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
