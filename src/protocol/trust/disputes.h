#pragma once

#include <map>
#include <set>

#include "protocol/io/quorum_read.h"
#include "protocol/layout/notices.h"
#include "protocol/layout/pulse.h"
#include "protocol/layout/record.h"

namespace tenure {

class Roster;

// For a blind claimant's newest record: whether it has left, or the notice is a verdict on it.
bool is_known_to_have_ended(const Record& record, const Notice& notice);
std::string describe_dispute(HostId id);

// A blind host may win an epoch that a disk which it could not read shows as another's, or as over.
// Whoever reads that disk later would then take the running host for dead, or miss its record.
//
// So a blind claimant's stamps have a random tag, and its record is never overruled on hearsay. A
// verdict counts for it only if the notice repeats that record's `highest` exactly, which only a
// judge that watched its own pulses does. Anything else that outranks it opens a *dispute*. The
// ID's record is then unknown, until this host has seen the ring stand still for a fence time, or
// a majority shows that the other record of that epoch is the stray, or a later holder's pulse
// names the claimant as ended.
class Disputes {
 public:
  Disputes(Disks& disks, Roster& roster);

  // The reading has the ID's record. Returns the copy that the roster should take, if any.
  std::optional<Record> look_at(const Reading& reading, HostId id);
  // Call it whenever the roster has learned something.
  void review();
  // This host has watched the host of the ID's record, and the notice is its verdict on that.
  void note_verdict(HostId id);
  // This host drains for the ID, so it may be the one to post a record that lands meanwhile.
  void note_drain(HostId id);

  // A verdict on a blind claimant whose last write may yet replace the record that it names.
  struct Verdict {
    uint32_t id;
    Epoch epoch;
    uint64_t tag;
    Generation highest;

    bool operator==(const Verdict&) const = default;
  };
  // For the notebook: this daemon may be the last to know whom they are on.
  std::vector<Verdict> undrained_verdicts() const;
  void recall(const Verdict& verdict);

  bool is_open(HostId id) const;
  // Whether one has been open since then, so that the roster may have hidden a running host.
  bool any_since(Time time) const;
  // What to post for a record's `highest`, unless with a verdict on that very record's host.
  Generation as_hearsay(HostId id, Generation highest) const;

  // At least every generation of the claimants that were outranked, and have stopped.
  Generation floor() const { return floor_; }
  // Starts drain checks on those of `wanted` where such a host may have written under that lease,
  // and returns them.
  DiskSet drain(const LeaseKey& lease, DiskSet wanted);
  // The same under any lease, with no check started.
  DiskSet undrained() const;
  // Whether such a host may have taken that offer, and whether its area shows that it did.
  bool may_have_taken(const LeaseKey& lease, Generation offer) const;
  Task<bool> has_taken(std::string lease, Generation offer);

  // For the ID's next holder. The filter of such hosts, if the roster's record is a stray.
  std::optional<Filter> outranked_filter(HostId id) const;
  Pulse::Forerunners forerunners(HostId id) const;
  // Whether the ID's notice may tell of drains from before such a host stopped.
  bool doubts_drains(HostId id) const;

 private:
  using Key = std::pair<HostId, Stamp::Writer>;
  struct Claimant {
    Record record;
    bool disputed = false;
    bool watched = false;
    bool judged = false;  // By a verdict on an earlier version of its record.
    bool succeeded = false;
  };
  // A claimant that has stopped. A stray's record or verdict may yet take the place of its own.
  struct Silent {
    Record record;
    Time reset_by;
    std::optional<Generation> named;  // The `highest` of its own verdict, unless it was disputed.
    DiskSet drained;                  // As that verdict said.
    std::optional<Epoch> outranked;   // The ID's newest epoch when that came about.
    bool succeeded = false;

    bool may_have_taken(const LeaseKey& lease, Generation offer) const;
  };

  bool is_outranked(HostId id, Stamp stamp) const;
  bool shows_a_successor_of(Key key) const;
  void follow(Key key, Silent& host);
  void keep(Key key, const Record& record, Time reset_by, std::optional<Generation> named = {});
  Task<> name_late_records(Key key);
  Task<> settle(Key key);
  Task<bool> await_stillness(Key key);

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_;
  std::map<Key, Claimant> claimants_;  // Those that may be running.
  std::set<Key> ended_;
  std::set<Key> strays_;  // A majority has another host's record of that epoch.
  std::map<Key, Silent> silent_;
  std::map<Key, Generation> recalled_;
  std::set<Key> followed_;  // By name_late_records.
  Generation floor_ = 0;
  Time last_settled_ = kLongAgo;
  Tasks tasks_;
};

}  // namespace tenure
