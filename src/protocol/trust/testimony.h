#pragma once

#include "protocol/roster/roster.h"

namespace tenure {

// The hosts that this one's pulses name as seen: see witnesses.h.
//
// A new daemon renews before it has looked at anybody. So for a renewal interval it also repeats
// what earlier daemons saw, unless that is as old as the expiry.
class Testimony {
 public:
  struct Word {
    Pulse::Hosts sees{};
    DiskSet disks;
    Time date = kLongAgo;
  };
  // For a notebook.
  struct Note {
    Word whole;  // Of the last daemon that ran for a renewal interval.
    Word early;  // Of the last that did not.
  };

  Testimony(const Disks& disks, const Roster& roster) : disks_(disks), roster_(roster) {}

  void resume(const Note& note);
  const Note& note() const { return note_; }
  bool is_early() const { return disks_.scheduler().now() < early_until_; }
  // Brings the note up to date.
  void look();
  // For a pulse of that date. It names disks only for the word of earlier daemons.
  Word give(Time date);

 private:
  const Disks& disks_;
  const Roster& roster_;
  Note note_;
  Note inherited_;
  Time early_until_ = kLongAgo;
};

}  // namespace tenure
