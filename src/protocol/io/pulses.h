#pragma once

#include <functional>

#include "protocol/io/disks.h"
#include "protocol/io/loss_watch.h"
#include "protocol/layout/pulse.h"

namespace tenure {

// Writes this host's renewals to its ring of slots on each disk.
//
// A write that failed may still land, so its sector can take no new contents until the disk has
// drained. But the same bytes can do no harm. So a pulse is resent to its slot until it is
// acknowledged, and the next goes to a slot whose writes have all ended. A renewal thus waits for
// no drain check, and for no other request but briefly at the WriteGate.
//
// A pulse never overwrites the only copy of the last one. It counts on a disk once it is *covered*:
// a second slot there has a pulse whose date and deadline are at most Timers::cover earlier. So one
// that is late, or much lengthens the span, goes to two slots, and no single bad slot can hide a
// running host from its judges.
class Pulses {
 public:
  using Slots = std::bitset<Layout::kPulseSlots>;

  struct Source {
    // Whether earlier writers of these sectors have drained from the disk.
    std::function<bool(size_t place)> may_write;
    std::function<Time()> expiry;
    // The disk holds an older pulse than it acknowledged.
    std::function<void(size_t place)> on_loss;
    // progress() has changed. No write is sent between that and this.
    std::function<void()> on_progress;
  };

  // What a successor must know to carry on, for each disk.
  struct Progress {
    // The pulse that a slot last acknowledged.
    struct Slot {
      uint64_t number = 0;
      Duration age = Duration::min();
      Duration fence{};  // Of the span that it earns, which may be less than it states.

      bool is_known() const { return age != Duration::min(); }
    };
    struct Disk {
      Slots unended;
      std::array<Slot, Layout::kPulseSlots> slots{};
      uint64_t copy = 0;  // The Label::copy of the disk that acknowledged them.

      size_t newest_slot() const;
      uint64_t acknowledged() const { return slots[newest_slot()].number; }
      // The slots whose pulse has at least that Pulse::age.
      Slots since(Duration age) const;
    };
    std::array<Disk, kMaxDisks> disks{};
  };

  Pulses(Disks& disks, HostId id, Source source);

  const Progress& progress() const { return progress_; }
  using Pasts = std::array<LossWatch::Past, kMaxDisks>;
  Pasts pasts() const;
  void resume(const Progress& progress, const Pasts& pasts, bool after_a_crash);

  // Makes it the newest pulse. A disk that is behind skips to it.
  void send(Pulse pulse, Duration earned_fence);
  // Writes the newest pulse again with that word, which later ones repeat.
  void tell(Pulse::Word word);
  // The disks on which the newest pulse counts.
  DiskSet holders() const;
  // Whether those are enough for the renewal to count.
  bool is_saved() const;
  // Returns whether they became so before the expiry.
  Task<bool> await_majority();

  // For RenewalLimit: the disks that have acknowledged a pulse after the one with that number, and
  // those that the next pulse names.
  DiskSet with_a_pulse_after(uint64_t number) const;
  DiskSet disks_to_renew_on() const;

  // Checks that each disk still has the pulse that the next will overwrite, to catch a loss that
  // broke no connection.
  void read_back();
  // Since when each pulse has said that ballots may skip that disk, or kNever.
  Time skipped_since(size_t place) const { return rings_[place].skipped_since; }
  const LossWatch& watch(size_t place) const { return rings_[place].watch; }

  // The disks that keep taking long over a pulse. They get fewer pulses and read-backs.
  DiskSet slow() const;
  bool needs_a_slow_disk() const;
  // With a long drain, a disk that has lost two slots gets no pulse for this long. Otherwise 0.
  Duration rationed_pause() const;
  // Whether crashes have cost so many slots that a few more would leave no majority to renew on,
  // and a drain check can soon bring them back.
  bool is_regaining_slots() const;
  // Whether one more error could hold up a renewal in that way.
  bool may_soon_ration() const;

 private:
  // One disk's ring, as far as only this daemon knows it.
  struct Ring {
    std::array<uint64_t, Layout::kPulseSlots> sessions{};  // Of each slot's acknowledgement.
    // When the pulse in each slot was first sent there, and first acknowledged.
    std::array<std::pair<Time, Time>, Layout::kPulseSlots> written{};
    LossWatch watch;
    Time skipped_since = kNever;
    // The slot that is being read back, and until when a pulse may wait for that.
    std::pair<size_t, Time> being_read{0, kLongAgo};
    Slots sending;
    Slots sending_newest;
    Slots sending_a_copy;  // No pulse waits for this write.
    Slots bad;
    Pulse::Word word;
    bool is_used = false;
    Slots spent;  // By earlier daemons, if that left it short, until the disk has drained.
    Time last_sent = kLongAgo;
    Time lost_a_slot = kLongAgo;  // When that write was first sent.
    int slow_answers = 0;         // In a row.
    Time slow_until = kLongAgo;
    bool unchecked = false;
    bool copy_unchecked = false;   // The second slot has the only copy of the pulse before.
    uint64_t checked_session = 0;  // The last in which a check has ended.
    Time checked = kLongAgo;
    Time checked_whole = kLongAgo;
  };
  struct Write {
    size_t slot;
    bool is_a_copy = false;
  };

  SectorNo sector(size_t slot) const { return disks_.layout().pulse(id_, slot); }
  uint8_t seconds_watched(size_t place) const;
  uint8_t lag_of_first_slot(size_t place, uint64_t number) const;
  Slots with_newest(size_t place) const;
  Slots covering(size_t place) const;
  Slots lost(size_t place) const;
  Slots ended(size_t place) const;
  bool may_write(size_t place) const;
  std::optional<size_t> slot_to_verify(size_t place) const;
  std::optional<size_t> next_slot(size_t place, Slots excluded) const;
  std::optional<Write> next_write(size_t place) const;
  bool lacks_a_disk() const;
  bool rations_slots(size_t place) const;
  bool is_in_reserve(size_t place) const;
  Time held_back_until(size_t place) const;
  Task<Write> await_a_write(size_t place);
  Task<> keep_up(size_t place);
  Task<> write(size_t place, Write write);
  void note_answer(size_t place, Duration took);
  Task<uint64_t> deliver(size_t place, Extent pulse);
  Time resend_at(size_t place) const;
  Task<> insist_on_labels(size_t place);
  Task<> regain_slots(size_t place);
  void forget_slots_from_before_a_loss(size_t place);
  Task<> keep_checking(size_t place);
  Task<> check(size_t place, size_t first_slot);

  Disks& disks_;
  Scheduler& scheduler_;
  const HostId id_;
  Source source_;
  std::optional<Pulse> newest_;
  Duration earned_fence_{};
  Time newest_sent_ = kLongAgo;
  Time resumed_ = kLongAgo;
  Pulse::Word word_;
  std::array<Ring, kMaxDisks> rings_;
  Progress progress_;
  Tasks tasks_;
};

}  // namespace tenure
