#pragma once

#include <map>

#include "protocol/hosts/roster.h"

namespace tenure {

// Keeps the roster fresh about the hosts that somebody here is waiting for, within a budget of
// small reads. If the board brings no verdict or drain check in time, this host makes its own.
class Vigil {
  struct Subject;

 public:
  // Has the host polled for as long as it lives.
  class Watch {
   public:
    // An unhurried watch expects a long wait, and polls slowly from the start.
    Watch(Vigil& vigil, HostId id, bool unhurried);
    Watch(const Watch&) = delete;
    ~Watch();

    // Returns once the ID's record is newer than `seen`, or that epoch is retired.
    Task<> await_news(Stamp seen, Time deadline) const;
    // Returns once `wanted` have drained the ID's retired epochs.
    Task<> await_drain(DiskSet wanted) const;

   private:
    Vigil& vigil_;
    HostId id_;
    Subject& subject_;
  };

  Vigil(Disks& disks, Roster& roster);

 private:
  struct Subject {
    explicit Subject(Scheduler& scheduler) : changed(scheduler) {}

    size_t watches = 0;
    DiskSet drains;
    Time hurried_at = kLongAgo;
    Time polled = kLongAgo;
    Stamp stamp;
    Notice notice;
    Signal changed;
  };

  Task<> relay_news();
  std::pair<Time, HostId> next_poll() const;
  Task<> poll_records();
  bool expects_notice(HostId id, const Subject& subject) const;
  Task<> poll_board();
  Task<> stand_in_for_the_lookouts();

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_;
  // Lets the lookouts go first, and then one waiter before the others.
  const Duration grace_;
  std::map<HostId, Subject> subjects_;
  Signal hurry_{scheduler_};
  Signal busy_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
