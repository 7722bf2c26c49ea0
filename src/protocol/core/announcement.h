#pragma once

#include "protocol/core/membership.h"

namespace tenure {

// Announces one round's claims on every disk, and knows on which of them that holds.
class Announcement {
 public:
  using Way = Announcer::Way;

  Announcement(Disks& disks, Membership& member, Mirror::Version claims, Rows rows, Way way);

  // Returns once a majority has the claims and their flags, and so has each other disk that keeps
  // up. The search may then begin, and the roll call has begun. Later answers do not count.
  Task<RollCall> gather();

  // Whether the search must read this host's own flag and group in that row, and `show` them.
  bool awaits_note(size_t row) const;
  // Sends the note of each flag that is unchanged.
  void show(const Reading& reading);
  // A flag that went with its page may have landed first, and another host's flag and note in
  // between. So it counts only if the search finds it unchanged. These disks have not shown that.
  DiskSet unconfirmed() const { return unconfirmed_; }
  // Whether one has shown the opposite.
  bool has_fallen() const { return has_fallen_; }

  // Sees to the notes that are still owed, and gives the late disks time to answer.
  Task<> finish();

 private:
  DiskSet holders() const;
  Cells::Flagged flag(size_t place, size_t row) const;
  Task<> announce_on(size_t place);
  void note_later(size_t place);

  Disks& disks_;
  Membership& member_;
  Scheduler& scheduler_ = disks_.scheduler();
  const Mirror::Version claims_;
  const Rows rows_;
  const Way way_;
  std::array<Announcer::Announced, kMaxDisks> announced_{};
  DiskSet pending_;
  DiskSet failed_;
  DiskSet gathered_;
  DiskSet unconfirmed_;
  bool has_fallen_ = false;
  Tasks tasks_;
};

}  // namespace tenure
