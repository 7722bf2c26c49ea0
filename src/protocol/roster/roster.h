#pragma once

#include <deque>
#include <vector>

#include "base/sparse_array.h"
#include "protocol/api.h"
#include "protocol/io/generation_clock.h"
#include "protocol/io/quorum_read.h"
#include "protocol/layout/record.h"
#include "protocol/roster/blind_doors.h"
#include "protocol/roster/board.h"
#include "protocol/roster/divergence.h"
#include "protocol/roster/drains.h"
#include "protocol/roster/filter_index.h"
#include "protocol/roster/hidden_records.h"
#include "protocol/roster/promises.h"
#include "protocol/roster/renewals.h"
#include "protocol/roster/stray_records.h"

namespace tenure {

class Pulses;

// All that this host has seen of each host ID, and since when.
class Roster {
 public:
  explicit Roster(Disks& disks);

  // Reads doors, board pages, records or pulses, and keeps what it sees. A read of the table
  // takes in the IDs behind any gate that it finds open.
  Task<Reading> read(Ranges ranges, ReadOptions options);

  // The IDs that are known to be open. Any read may add to them.
  HostId size() const { return disks_.layout().open_ids(); }
  std::vector<HostId> ids() const;
  const Record& record(HostId id) const { return records_[id]; }
  Incarnation incarnation(HostId id) const { return record(id).stamp.incarnation(); }
  const Pulse& pulse(HostId id) const { return pulses_[id]; }
  // The highest epoch that anybody is known to have tried to claim.
  Epoch newest_epoch(HostId id) const;
  // Whether a majority has shown the door of that epoch closed, or its holder has written.
  bool newest_is_closed(HostId id) const { return renewals(id).epoch() == newest_epoch(id); }
  bool retired(HostId id, Epoch epoch) const {
    return is_revived(id) ? epoch < record(id).stamp.epoch : epoch <= board_[id].retired;
  }
  bool in_use(HostId id) const { return !retired(id, record(id).stamp.epoch); }

  // The IDs in use whose holders have not left.
  const std::vector<HostId>& live_ids() const;

  // How many IDs have a holder or a claimant, as far as doors, records and pulses have shown.
  size_t hosts_without_verdict() const;
  const FilterIndex& filters() const { return filters_; }
  // After a search for a lease, at least every generation of it that no suspect's filter covers.
  Generation floor() const { return std::max({floor_, board_.highest(), strays_.floor()}); }
  // For a floor that a page or a note has shown.
  void raise_floor(Generation floor) {
    floor_ = std::max(floor_, floor);
    clock_.observe(floor, scheduler_.now());
  }
  GenerationClock& clock() { return clock_; }
  const GenerationClock& clock() const { return clock_; }
  HiddenRecords& hidden() { return hidden_; }
  const HiddenRecords& hidden() const { return hidden_; }
  StrayRecords& strays() { return strays_; }
  const StrayRecords& strays() const { return strays_; }
  const Promises& promises() const { return promises_; }
  BlindDoors& blind_doors() { return blind_doors_; }
  // For a stray that renews. It is the ID's holder again, until the next verdict.
  void revive(HostId id, Record record);
  // For the winner of an ID. Returns false if a stray may be running. Otherwise the ID's drains
  // count for its strays too from now on, and a record that it could not read stays in doubt.
  bool inherit_strays(HostId id);
  // Starts drain checks on those of `wanted` where a host that no record shows may have written
  // under that lease, and returns them.
  DiskSet drain_for_the_unknown(const LeaseKey& lease, DiskSet wanted) {
    return hidden_.drain(wanted) | strays_.drain(lease, wanted);
  }
  Divergence& divergence() { return divergence_; }
  const Divergence& divergence() const { return divergence_; }

  // A late write can take a replacement off the marks, but not off the records. Nobody waits for a
  // host with no ID to hear of it, so that host may be using the old disk, and must decide nothing.
  bool missed_a_replacement() const;

  const Renewals& renewals(HostId id) const { return hosts_[id].renewals; }
  Renewals& renewals(HostId id) { return hosts_[id].renewals; }
  // How long the last renewals of the ID's holder or claimant last.
  Span span(HostId id) const { return renewals(id).span(disks_.claim_span()); }
  // From then on, a read that proves the ID still silent shows that its host has expired, or has
  // been reset. kNever if nobody has the ID, or that is known already.
  Time expiry_due(HostId id) const;
  Time verdict_due(HostId id) const;
  // Their read-backs show whether a disk may have lost another host's. Null until it has joined.
  const Pulses* own_pulses() const { return own_pulses_; }
  void set_own_pulses(const Pulses* pulses) { own_pulses_ = pulses; }
  // An estimate of how old the ID's newest known renewal was at `time`. No verdict rests on it.
  Duration silence(HostId id, Time time) const;
  // When this host's lookout last read the ID's pulse.
  Time watched(HostId id) const { return watched_[id]; }
  void note_watched(HostId id, Time time) { watched_[id] = time; }
  // Whether its lookout has found the ID's newest pulse overdue on every disk that answers.
  bool stands_still(HostId id) const { return hosts_[id].stood_at == pulse(id).clock; }
  void note_standstill(HostId id) { hosts_[id].stood_at = pulse(id).clock; }
  // When its lookout last read the ID's whole ring, on slow disks too.
  Time heard_out(HostId id) const { return hosts_[id].heard_out; }
  void note_heard_out(HostId id, Time time) {
    hosts_[id].heard_out = std::max(heard_out(id), time);
  }
  // For an ID whose host seems dead: on slow disks, has other work give way to its takeover.
  void announce_takeover(HostId id);
  // For a host that is taking a dead one's leases: has that go on, though not for good.
  void prolong_takeover();
  // For an ID whose silence is proved: posts the verdict, and drains for it. `highest` is at least
  // that of each of its records that has been on a majority.
  void retire(HostId id, Generation highest, bool saw_every_grant);

  // The disks on which no write of the ID's retired epochs can land any more.
  DiskSet drained(HostId id) const { return drains_.drained(id); }
  DiskSet checked(HostId id) const { return drains_.checked(id); }
  // The disks on which the ID may be claimed: they have drained for its strays too, and for holders
  // that every disk may have forgotten, and since earlier claimants ended. `vacate` starts those
  // checks.
  DiskSet vacated(HostId id) const;
  void vacate(HostId id);
  // A host that tried for an earlier epoch of the ID may run for that much longer.
  void note_claimants(HostId id, Duration left);
  void limit_drains(HostId id, Epoch retired, DiskSet known) { drains_.limit(id, retired, known); }
  // Only a joiner can be waiting for the drain of such an ID, and it makes its own check.
  bool is_only_a_lost_claim(HostId id) const;
  // Starts this host's own drain checks on those of `wanted` that have not, and posts the results.
  void drain_for(HostId id, DiskSet wanted, Lane lane = Lane::kBallot);
  // The same where the check of whoever gave the verdict is more than `grace` overdue.
  void drain_if_overdue(HostId id, DiskSet wanted, Duration grace, Lane lane = Lane::kBallot);
  // The same for those that some peer lacks, as whoever gave the verdict may be that peer.
  void drain_where_some_cannot(HostId id, DiskSet wanted);
  // On a slow disk, the checks of so many hosts would crowd each other out.
  static bool are_many(size_t hosts);
  bool are_many() const { return are_many(live_ids().size()); }
  // A hint, from the pulses that this host has lately seen: the disks that some hosts use, and
  // those that some do not.
  struct Use {
    DiskSet by_some;
    DiskSet not_by_all;
  };
  Use use_of_disks() const;

  // No change of the timers waits for a host that has no record yet. So a host is *enrolled* only
  // once it has read every record since it joined: see admin/retimer.h.
  bool is_enrolled() const { return enrolled_; }
  void note_enrolled() { enrolled_ = true; }
  // Whether Disks::longest_span covers every span that was earned before its connections began.
  bool knows_the_longest_span() const;

  // A host that has just started casts no ballot until then: see trust/probation.h.
  bool is_on_probation() const { return on_probation_; }
  void end_probation();

  // The ID whose bad record holds up a read, for as long as it does.
  std::weak_ptr<const HostId>& awaited_record() { return awaited_record_; }

  Board& board() { return board_; }
  const Board& board() const { return board_; }
  // Notified on each new record, verdict or drain check.
  Signal& changed() { return changed_; }
  // Sets the one listener that is also told which ID it concerns.
  void on_news(std::function<void(HostId)> listener) { listener_ = std::move(listener); }

  std::vector<HostStatus> hosts() const;
  // The last few that died, and whose IDs have new holders.
  std::vector<HostStatus> succeeded_hosts() const;
  // How many hosts this one has found dead.
  uint64_t verdicts() const { return verdicts_; }
  // Sets the one listener that is told of each, while the roster still has that host's record.
  void on_verdict(std::function<void(HostId)> listener) { on_verdict_ = std::move(listener); }

 private:
  struct Host {
    Epoch door = 0;
    Epoch outlived = 0;  // If its host was revived, the verdicts up to this epoch were on others.
    Renewals renewals;
    Generation stood_at = 0;
    Stamp read_when_dead;  // An earlier copy of the record cannot show that its host did not leave.
    Time claimants_end = kLongAgo;  // If that may be after the ID's verdict.
    Time heard_out = kLongAgo;
  };

  Task<Reading> read_past_new_marks(const Ranges& ranges, ReadOptions options);
  Task<Reading> read_past_new_gates(Ranges ranges, ReadOptions options);
  bool is_revived(HostId id) const { return hosts_[id].outlived != 0; }
  std::optional<SectorView> newest(const Reading& reading, HostId id, SectorNo sector) const;
  HostStatus status_of(HostId id, Time now) const;
  void take_record(HostId id, Record record, Time now);
  void absorb_record(const Reading& reading, HostId id, Time now);
  void absorb_pulse(const Reading& reading, HostId id, size_t slot, Time now);
  void absorb_doors(const Reading& reading, HostId id, Time now);
  void post_takeover(Generation begins);
  Task<> see_takeovers_through();
  void hear_of_takeovers();
  void hear_of(const TimerSetting& setting);
  void log_verdict(HostId id, Epoch epoch);
  void note_news(HostId id);
  void note_epoch(HostId id, Epoch epoch);

  Disks& disks_;
  Scheduler& scheduler_;
  GenerationClock clock_{scheduler_};
  Board board_;
  Drains drains_;
  BlindDoors blind_doors_{disks_, board_};
  Promises promises_{disks_, *this};
  std::vector<Host> hosts_;
  std::vector<Time> watched_ = std::vector(hosts_.size(), kLongAgo);  // Each pulse scans these.
  SparseArray<Record> records_{hosts_.size()};
  SparseArray<Pulse> pulses_{hosts_.size()};
  FilterIndex filters_;
  Generation floor_ = 0;
  uint64_t verdicts_ = 0;
  std::deque<std::pair<HostStatus, Time>> succeeded_;  // Each as of that time.
  const Pulses* own_pulses_ = nullptr;
  bool enrolled_ = false;
  bool on_probation_ = true;
  Time table_read_ = kLongAgo;
  Time news_of_the_dead_ = kLongAgo;  // The last verdict or drain for a host that had leases.
  std::map<HostId, Time> takeovers_;  // Those that this host hurries, and until when at most.
  HiddenRecords hidden_{disks_, *this};
  std::weak_ptr<const HostId> awaited_record_;
  mutable std::vector<HostId> live_ids_;
  mutable bool live_ids_outdated_ = true;
  std::function<void(HostId)> listener_ = [](HostId) {};
  std::function<void(HostId)> on_verdict_ = [](HostId) {};
  Signal changed_{scheduler_};
  StrayRecords strays_{disks_, *this};
  Divergence divergence_{disks_, *this};
  Tasks tasks_;
};

}  // namespace tenure
