#pragma once

#include <set>
#include <vector>

#include "protocol/io/disks.h"

namespace tenure {

class Roster;

// The records that the board tells of and this host cannot read. Their filters could cover any
// lease.
//
// That happens while the host is blind: it relies on disks that it could not compare with all the
// others. A record that every disk has lost counts as hidden too, until they have drained.
class HiddenRecords {
 public:
  HiddenRecords(Disks& disks, Roster& roster) : disks_(disks), roster_(roster) {}

  // `complete` says whether the audit compared every disk.
  void note_audit(bool complete);
  // A disk is trusted blind. Any holder that it hides had been reset by that time.
  void note_blindness(Time reset_by);
  void note_bad_record();
  // Every disk may have lost claims of hosts that have been reset, so each grant and each claim of
  // an ID waits for a later drain check: see Probation.
  struct LostClaims {
    Time ended_by = kLongAgo;
    DiskSet undrained;

    bool operator==(const LostClaims&) const = default;
  };
  LostClaims lost_claims() const;
  void set_lost_claims(LostClaims lost) { lost_claims_ = lost; }
  // The disks that have drained for every holder of which no disk that answers has a trace.
  DiskSet drained_of_the_unseen() const;
  void drain_for_the_unseen();

  // Call it whenever the ID's record or notice changes.
  void review(HostId id);

  // The IDs whose records, as last read, are older than one that their notices tell of.
  const std::set<HostId>& behind_the_board() const { return behind_; }
  bool contains(HostId id) const;
  std::vector<HostId> ids() const;
  // The highest generation that such a host may have written.
  Generation highest() const;
  // Starts drain checks on those of `wanted` where such a host's writes may land, and returns them.
  // On blind trust, there may be one of which the board does not tell. An array that is down for
  // every host is no exception: it may have the only trace of that holder, and its last write.
  DiskSet drain(DiskSet wanted);

 private:
  Time incomplete_since() const;
  bool is_behind_the_board(HostId id) const;

  Disks& disks_;
  Roster& roster_;
  Time blind_since_ = kNever;
  Time audited_ = kNever;
  Time unseen_reset_by_ = kLongAgo;
  LostClaims lost_claims_;
  std::set<HostId> behind_;
  std::set<HostId> lost_;  // The last audit found their records on no disk.
};

}  // namespace tenure
