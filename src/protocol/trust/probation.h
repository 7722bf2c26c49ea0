#pragma once

#include <map>

#include "protocol/notebook.h"
#include "protocol/trust/head_start.h"
#include "protocol/trust/saved_records.h"

namespace tenure {

// The wait for disks that may all be older copies of themselves. model/probation.pml has its rules.
//
// An audit finds what one disk forgot on the others. If the only disk has forgotten, or a majority
// at once, then just the hosts still know what they hold. So a host goes on *probation*:
//
// - when it starts, as old copies look just as the disks would after a power loss;
// - on a *sign* of a restore: most disks have broken their connections, or have been caught losing
//   writes. A restart of the daemon breaks them all, however quick it is.
//
// Meanwhile it claims no ID and casts no ballot. After a sign it also trusts no disk, whatever
// audits and vouchers say. The first of these ends it:
//
// - A peer that votes has renewed twice, or peers that cannot renew vouch for most disks.
// - Every host is accounted for: it has checked in, left, or been found dead. That will not do if
//   the copies may lack whole hosts, as a newcomer's may, unless it has the head start.
// - A fence time has passed, so each host has renewed or has been reset. Old copies may show
//   shorter timers than a running host has, so a newcomer takes that to be Cluster::fence_limit.
//
// The last two also need the records that the hosts' pulses name. A host that died may have held
// any lease, so grants then wait for drain checks. A peer that votes passes on those that it owes.
class Probation {
 public:
  struct Source {
    std::function<HostId()> own_id;
    std::function<bool()> has_filled_the_roster;
    // Whether the rest of a large fleet waits for this host's word.
    std::function<bool()> goes_first;
    std::function<Lane()> lane;
  };

  Probation(Disks& disks, Roster& roster, Notebook& notebook, Source source);

  // Call one of these once. The last daemon's disks still answered at `renewed`.
  void start(TakeHeadStart take_head_start);
  void resume(Time renewed);

  // The disks that this host has caught losing writes, until a majority has their marks.
  DiskSet unmarked() const { return unmarked_; }
  void set_unmarked(size_t place, bool unmarked);

  bool suspects_a_restore() const { return is_open_ && saw_a_sign_; }
  bool may_hide_hosts() const { return may_hide_hosts_ || caught().any(); }
  // Whether this host may go by what it reads, and whether its peers may take its word for that.
  bool is_served() const { return !is_open_ || has_every_record_; }
  bool is_over() const { return !is_open_ && !roster_.is_on_probation(); }
  // Restored disks can show a running host's ID as free.
  bool forbids_a_claim() const {
    return !is_served() && scheduler_.defends("no-claim-on-probation");
  }
  // For a newcomer that is asked to repair a disk: see stranded_peers.h.
  Task<> ask_stranded_peers();
  // For the drain checks that this host owes by its own findings.
  Task<> await_quick_drains() const;

 private:
  enum class Sign { kBreak, kLoss };

  // All that a successor needs. Only append to it, after the byte that release 0.4.1 has at its
  // end.
  auto noted() {
    return std::tie(is_open_, saw_a_sign_, may_hide_hosts_, since_, returned_, unmarked_,
                    silent_since_, lost_claims_.ended_by, lost_claims_.undrained);
  }
  void note();
  void run();

  Task<> keep_watching();
  void look_for_an_outage();
  bool has_outlasted_on_a_majority() const;
  void look_for_a_break();
  void look_for_losses();
  DiskSet caught() const;
  void begin(Sign sign, Time since);
  void on_change();

  Task<> serve();
  Task<> listen_for_a_voter();
  void take_word(DiskSet owed);
  bool listens_to_the_first() const;
  Task<> find_out();
  Task<bool> account_for_every_host();
  bool has_a_head_start();
  void list_the_shown();
  bool have_all_shown_left() const;
  DiskSet undrained_for_the_dead() const;
  Task<> outlast_every_host(Traces& saved);
  Task<> admit_newcomer();
  Task<> announce_pioneer();

  Time reset_by() const { return since_ + disks_.longest_span().fence_with_drift(); }
  Time last_connected(DiskSet among) const;

  Disks& disks_;
  Roster& roster_;
  Notebook& notebook_;
  const Source source_;
  Scheduler& scheduler_ = disks_.scheduler();

  bool is_open_ = true;
  bool saw_a_sign_ = false;
  bool is_resumed_ = false;  // The disks may have broken the last daemon's connections unseen.
  // The copies may be so old that they lack whole hosts, so check-ins prove nothing.
  bool may_hide_hosts_ = true;
  // No change of the timers has waited for this host, so it cannot know how long they are by now.
  bool is_unvouched_ = true;
  Time since_ = kNever;  // Any restore had been done by then. A newcomer's first audit sets it.
  DiskSet returned_;     // From a long absence, and not audited since.
  DiskSet unmarked_;
  std::array<Time, kMaxDisks> silent_since_;  // kNever for a disk that is not away.
  HiddenRecords::LostClaims lost_claims_;     // A copy of the roster's.

  // The roster has them, but a majority of the disks may not.
  bool has_every_record_ = false;
  std::array<Time, kMaxDisks> returns_seen_;
  bool has_a_new_return_ = false;
  DiskSet caught_before_;
  DiskSet reconnected_;  // And not audited since.
  std::array<Time, kMaxDisks> last_break_;
  std::array<uint64_t, kMaxDisks> sessions_seen_{};
  std::map<HostId, Epoch> shown_;  // The hosts that seemed to run as it began.
  TakeHeadStart take_head_start_;  // Null once it has been asked.
  Time head_start_ends_ = kLongAgo;
  Tasks serving_;
  Tasks tasks_;
};

// If no host runs, the disks may have forgotten the last generations: see wall_floor.h.
void follow_wall_clock(const Disks& disks, Roster& roster);

}  // namespace tenure
