#pragma once

#include <vector>

#include "protocol/core/doubts.h"
#include "protocol/core/membership.h"

namespace tenure {

// Decides when a bid that won on a bare majority of the disks may be granted. model/ripening.pml
// has the rules.
//
// Two bare majorities may share only one disk, which can lose writes with no connection broken:
//
//     H, on disks A and B            A                     R, on disks A and C
//     claims, and sees no rival
//     is granted, and hangs          goes back 20 ms
//                                                          claims, and sees no rival
//
// So such a claim must *ripen*: H runs its ballot again, a few seconds later. A rollback that
// erases both claims also erases a pulse of R's, which R finds as it reads its pulses back. R's
// claim ripens too, which gives it the time for that.
//
// If R's pulses had a gap, it cannot tell. It then waits until each host has *checked in*, with new
// pulses and the record that they name, or has its verdict. Doubts takes over from there.
//
// No claim need ripen under leave to pass over the other disks, as then every host uses the same
// majority. So a disk that is lost to all costs only the seconds until that leave is itself ripe.
class Ripening {
 public:
  Ripening(Disks& disks, Roster& roster, Membership& member, Doubts& doubts);

  // The disks that a round which begins now may go without, and yet count as used.
  DiskSet excused() const;
  void note_first_round(Bid& bid);
  // For each later one. Returns whether the claim is due by its age.
  bool begin_round(Bid& bid);
  // For a bid that has won.
  bool is_needed(const Bid& bid);
  bool is_ripe(const Bid& bid);

  // Whether another round could make the bid ripe. It starts whatever that needs.
  bool is_due(Bid& bid);
  Task<> await_due(Bid& bid);
  // For a held lease whose entry has just been given more image disks. Returns once no short
  // rollback can take that back.
  Task<> let_entry_ripen(std::string lease);

  // Whether claims wait for check-ins, which can take a fence time.
  bool awaits_check_ins() const { return is_checking_; }

 private:
  // A peer noticed no long rollback in that time, and had no gap.
  struct Witnessed {
    Time since = kNever;
    Time until = kNever;
  };

  Duration time_to_ripen() const;
  bool shares_two_with_all(DiskSet used);
  bool tries_every_disk(const Bid& bid) const;
  bool is_draining(const Bid& bid);
  bool has_read_the_marks(Bid::Ripeness& ripeness);
  Task<> read_the_marks();
  Task<> hear_the_giver(Bid::Ripeness& ripeness);
  bool is_old_and_sure(Bid& bid);
  bool is_watched(DiskSet disks, Time until) const;
  Time lost_at(size_t place, const Bid::Ripeness& ripeness) const;
  LossWatch::Gaps gap_until(Time end) const;
  Time unwatched_until(size_t place) const;
  void note_witness(HostId id, DiskSet used);
  bool expects_a_witness(DiskSet used) const;
  Task<> hear_witnesses(DiskSet used);
  bool may_have_missed_a_host(DiskSet used) const;
  Time missed_hosts_reset_by() const;
  Task<> outwait_missed_hosts(DiskSet used);
  Task<> drain_for_missed_hosts();
  std::vector<LossWatch::Gaps> unchecked_gaps(const Bid::Ripeness& ripeness) const;
  Task<> keep_ahead_of_leave();
  bool start_any_check(const Bid::Ripeness& ripeness);
  Task<> check(Bid::Ripeness ripeness);
  bool has_renewed_since(HostId id, Time time) const;
  Time last_pulse_of(HostId id) const;
  bool may_be_hidden(HostId id, Time last_pulse, const Bid::Ripeness& ripeness, Time end) const;
  Task<> await_check_ins(Bid::Ripeness ripeness, LossWatch::Gaps gaps);

  Disks& disks_;
  Roster& roster_;
  Membership& member_;
  Doubts& doubts_;
  Scheduler& scheduler_ = disks_.scheduler();
  const Time joined_ = scheduler_.now();  // Or resumed.
  // A claim that a rollback erased before this has been written again, or its host has been reset.
  Time checked_until_ = kLongAgo;
  std::array<Witnessed, kMaxDisks> witnessed_;
  bool is_checking_ = false;
  struct {
    Time began = kLongAgo;
    Time ended = kLongAgo;
    bool is_under_way = false;  // The next.
  } marks_read_;
  std::array<std::optional<Time>, kMaxDisks> gone_since_;
  Signal checked_{scheduler_};
  Tasks tasks_;
  Tasks reads_;
};

}  // namespace tenure
