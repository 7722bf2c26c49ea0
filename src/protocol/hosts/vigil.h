#pragma once

#include <map>

#include "protocol/hosts/roster.h"

namespace tenure {

// Keeps the roster fresh about the few hosts that somebody here is waiting for, within a budget of
// small reads. If the board brings no verdict or drain check in time, this host makes its own.
class Vigil {
 public:
  Vigil(Disks& disks, Roster& roster);

  // Returns once the ID's record is newer than `seen`, or that epoch is retired.
  Task<> await_news(HostId id, Stamp seen, Time deadline);
  // Returns once `wanted` have drained the ID's retired epochs.
  Task<> await_drain(HostId id, DiskSet wanted, Time deadline);

 private:
  struct Watch {
    explicit Watch(Scheduler& scheduler) : changed(scheduler) {}

size_t waiters = 0;
    DiskSet drains;
    Time began;
    Time polled;
Signal changed;
Stamp stamp;
Notice notice;
  };
  class Watching;

  Duration poll_interval(HostId id, const Watch& watch) const;
  Task<> relay_news();
Task<> poll_records();
  Task<> poll_board();
  Task<> stand_in_for_the_lookouts();

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_;
  // Lets the lookouts go first, and then one waiter before the others.
  const Duration grace_;
  std::map<HostId, Watch> watches_;
  Signal watch_began_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
