#pragma once

#include "protocol/roster/roster.h"
#include "protocol/trust/comparer.h"
#include "protocol/trust/probation.h"
#include "protocol/trust/unread_disks.h"
#include "protocol/trust/vouching.h"

namespace tenure {

// Decides when a disk that may have lost writes can vote again, which is when reads of it count.
//
// Any new connection may lead to a disk that was restored from an older copy:
//
//     H reaches A and B, and wins a lease there.
//     B is restored, which breaks its connections.
//     O reaches B and C. They are a majority, and show the lease as free.
//
// So O must not *trust* B at once. It does so in the first of three ways to succeed:
//
// - An *audit*. O reads every disk, and so finds on A what B has forgotten.
// - A *voucher*. A peer has done that, and says so in its pulses on B: see vouching.h.
// - *Blind*. O waits a fence time. By then H has written its record again, or has been reset.
//
// If H died, a host that reaches A should have posted H's epoch and generation on the board. But O
// cannot know that any host did. So while its trust is blind, or rests on the word of a host whose
// trust is, O drains each lease's image disks before a grant: see HiddenRecords.
//
// Nothing is ever copied onto the disk. Running hosts write their own sectors again, and the board
// stands in for those of the dead.
class Recovery {
 public:
  Recovery(Disks& disks, Roster& roster, Notebook& notebook);

  // Call one of these once: see Probation.
  void start(TakeHeadStart take_head_start) { probation_.start(std::move(take_head_start)); }
  void resume(Time renewed);
  Probation& probation() { return probation_; }
  const Probation& probation() const { return probation_; }

  // The three running hosts with the lowest IDs audit first, so that the others can take their
  // word.
  void set_own_id(HostId id) { own_id_ = id; }
  HostId own_id() const { return own_id_; }
  // For a host that has read the records in another way than by an audit.
  void note_roster_filled();

  // The disk has been caught losing writes. Marks it stale for every host.
  void report_loss(size_t place);
  // An audit may read a record while it is on its way to the disks, and take it for lost. This
  // reads again, and forgets each such loss that a majority now shows.
  Task<> drop_false_losses();

  // Returns once a majority has each running host's record, and the notices that stand in for the
  // doors and records of the dead. Returns false if too few trusted disks could be read.
  Task<bool> post_what_a_majority_lacks();

  // See unread_disks.h.
  Pulse::Comparison last_comparison() const;
  Task<> await_leave_to_claim();
  // It ends as soon as another disk is trusted blind.
  bool has_leave_to_claim() const;

  // When this host had first read the hosts' records and pulses.
  Time first_audit() const { return first_audit_; }
  // Whether the last comparison of the disks found a bad door or record of that ID.
  bool is_damaged(HostId id) const { return damaged_[id]; }

 private:
  using Sessions = std::array<uint64_t, kMaxDisks>;
  struct Comparison {
    Reading reading;
    Traces on_a_minority;
  };

  // A disk that waits to vote is trusted beforehand, so that no ballot waits for that.
  DiskSet to_trust() const { return disks_.usable() & (disks_.in_use() | disks_.step().waiting()); }
  DiskSet unaudited() const { return to_trust() & ~disks_.audited(false); }
  // Those, and the disks that are trusted only blind.
  DiskSet unproved() const { return to_trust() & ~disks_.audited(true); }
  DiskSet sound() const {
    return disks_.where([this](size_t d) { return !disks_[d].stale(); });
  }
  Sessions sessions() const;
  Time blind_trust_from(size_t place) const;
  bool has_lasted_a_fence_time(size_t place) const;
  bool needs_blind_trust() const;
  bool has_drained_to_trust(DiskSet places);
  Time next_blind_trust() const;
  bool audits_first() const;
  Lane audit_lane() const;

  bool wants_an_audit() const;
  Task<> keep_auditing();
  Task<> audit_until_all_pass();
  Task<> audit();
  bool can_prove(DiskSet disks) const;
  bool could_end_blindness() const;
  Task<> look_at_pulses();
  Task<> await_another_chance(Duration rest);
  void trust(size_t place, bool complete, bool fully);
  Task<> vouch_once_sound(DiskSet passed, Traces traces, bool fully);
  Task<> keep_hearing_vouchers(size_t place);
  Task<> accept_a_voucher(size_t place);

  Task<DiskSet> compare_for_others(HostId first, HostId last);
  Task<Comparison> compare_disks(Lane lane, DiskSet passed_over = {});
  Traces compare_ids(const Reading& reading, HostId first, HostId last,
                     const std::set<HostId>& saved);
  std::optional<Trace> post_what_a_majority_lacks(const Reading& reading, HostId id,
                                                  bool is_record_saved);

  Task<> mark_stale(size_t place);
  Task<> keep_listening();
  Task<> keep_healing(size_t place);
  Duration turn_to_check() const;
  Task<> keep_checking_stale_disk(size_t place, Duration patience);
  Task<bool> has_caught_up(size_t place);
  Task<bool> all_heard_of_replacement(size_t place);
  Duration spread() const;

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_;
  HostId own_id_ = 0;
  Time first_audit_ = kNever;
  LastReads last_reads_;
  Time may_claim_as_of_ = kLongAgo;  // The Disks::blind_since that has been waited for.
  std::vector<bool> damaged_ = std::vector<bool>(disks_.layout().host_ids + 1);
  Comparer comparer_{disks_, roster_, std::bind_front(&Recovery::compare_for_others, this)};
  Probation probation_;
  std::array<Tasks, kMaxDisks> marking_;
  Tasks tasks_;
};

}  // namespace tenure
