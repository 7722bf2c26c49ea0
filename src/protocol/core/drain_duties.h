#pragma once

#include <deque>
#include <map>
#include <tuple>

#include "protocol/core/areas.h"
#include "protocol/core/bequests.h"
#include "protocol/core/bid.h"

namespace tenure {

// The disks on which an earlier holder's writes must have ended before the next holder is granted:
// those that both write to. If both write, and name no disk in common, one of them is wrong about
// where the image is, so neither is believed alone.
inline DiskSet must_drain(const NamedDisks& earlier, DiskSet next) {
  const auto& [all, disputed] = earlier;
  if (all.none() || next.none()) return {};
  const bool agrees_with_each = (all & ~disputed & next).any() || (all & ~next).none();
  return agrees_with_each ? all & next : all | next;
}

// Whether its filter covers holders that its area does not: the ID's earlier ones, or those before
// a maintenance, which leaves a record with no area.
inline bool covers_others(const Record& record, const Area& area) {
  return (record.inherited && !lists_bequests(area.entries)) || record.area_sectors == 0;
}

// Whether a dead host's area, as read for its last record, shows every grant that it had. A sector
// that is older than the record may lack one, and a successor may have written over them.
inline bool shows_every_grant(const Area& area) { return area.complete && area.up_to_date; }

// Says which drain checks a grant must wait for, so that its writes follow every earlier holder's.
//
// - A dead host's holder: any host's check since the verdict counts.
// - A holder that has ended on a live host, whose entry is then abandoned: once the entry says that
//   its host can deliver no more to a disk, this host's own check counts if it began after the
//   read.
//
// A grant that skips a disk does not end the duty for it. The earlier entry or record stays, and
// says so to each later bid, until that disk has drained.
class DrainDuties {
 public:
  DrainDuties(Disks& disks, Roster& roster, Areas& areas)
      : disks_(disks), roster_(roster), areas_(areas), scheduler_(disks.scheduler()) {}

  // For a suspect that is dead, and whose record was proved after its verdict.
  Task<> note_dead(Bid& bid, HostId id);
  // For a live suspect whose filter also covers earlier holders of its ID.
  Task<> note_predecessors(Bid& bid, HostId id);
  // The same if it is known where they wrote.
  void note_predecessors(Bid& bid, HostId id, const NamedDisks& image_disks) const;
  // For a live host's entry, which has just been read. Returns a kAbandoned if the bid must wait
  // for that host.
  std::optional<Outcome> note_abandoned(Bid& bid, Outcome host, const Entry& written) const;

  // Says what the bid must still wait for, if anything, and starts the checks that only this host
  // can make.
  std::optional<Outcome> undrained(const Bid& bid);
  // The disks that a kUndrained named, less those that have drained since.
  DiskSet still_undrained(const Outcome& refusal) const;

 private:
  using Sighting = std::tuple<HostId, Epoch, Generation, uint64_t>;  // The last is `connected`.

  bool matters(const Bid& bid, HostId id) const;
  EarlierWriter on_every_disk(HostId id) const;
  std::optional<Outcome> undrained_by(const EarlierWriter& writer, const Bid& bid);
  Time first_seen(const EarlierWriter& writer);

  Disks& disks_;
  Roster& roster_;
  Areas& areas_;
  Scheduler& scheduler_;
  // These outlive their bids, so that a client that asks again and again is granted in the end.
  std::map<Sighting, Time> sightings_;
  std::deque<Sighting> oldest_first_;
};

}  // namespace tenure
