#pragma once

#include <map>
#include <set>

#include "protocol/roster/roster.h"

namespace tenure {

// Keeps the roster fresh about the hosts that somebody here is waiting for, within a budget of
// small reads. If the board brings no verdict or drain check in time, this host makes its own.
class Poller {
  struct Subject;

 public:
  // How soon news is expected.
  enum class Pace {
    kQuick,      // Within a write or two.
    kSteady,     // Once those ahead in a queue have had their turns.
    kLeisurely,  // Not soon, but it is this host that should act on it.
    kSlow,       // If there are many such, they are polled by turns.
    kAmongMany,  // Many other hosts wait for the same news, and one of them will hear it soon.
  };

  // Has the host polled for as long as it lives.
  class Watch {
   public:
    Watch(Poller& poller, HostId id, Pace pace);
    Watch(const Watch&) = delete;
    ~Watch();

    // Returns once the ID's record is newer than `seen`, or that epoch is retired.
    Task<> await_news(Stamp seen, Time deadline) const;
    // Returns once `wanted` have drained the ID's retired epochs.
    Task<> await_drain(DiskSet wanted) const;

   private:
    Poller& poller_;
    HostId id_;
    Subject& subject_;
  };

  Poller(Disks& disks, Roster& roster);
  ~Poller();

  // Hosts that died together get their verdicts one by one. Call this after one of those, so that a
  // single round of ballots can serve for them all.
  Task<> await_other_verdicts();
  // The live IDs, less those that polls have found silent.
  const std::vector<HostId>& renewing_ids();

 private:
  struct Subject {
    explicit Subject(Scheduler& scheduler) : changed(scheduler) {}

    size_t watches = 0;
    DiskSet drains;
    Pace keenest = Pace::kAmongMany;  // Of the watches that it has had.
    bool by_turns = false;            // It is polled so seldom that its silence means nothing.
    Time hurried_at = kLongAgo;
    Duration least_interval{};
    Time polled = kLongAgo;
    Time pulse_read = kLongAgo;
    uint64_t polls = 0;
    Signal changed;

    Duration interval() const;
  };

  Task<> poll(HostId id);
  Task<> poll_hurried();
  std::vector<HostId> next_to_poll(HostId& last_by_turn);
  bool is_late(HostId id, Time time) const;
  Duration silence_seen(HostId id) const;
  bool is_quiet(HostId id) const;
  bool is_silent(HostId id) const;
  bool are_many_due() const;
  Task<> survey_pulses_if_old();
  Task<> poll_the_rest();
  void check_if_due(HostId id, const Subject& subject);
  Task<> poll_board();
  Duration grace() const;
  Task<> stand_in_for_the_lookouts();

  Disks& disks_;
  Roster& roster_;
  Scheduler& scheduler_;
  const Duration turn_;  // Among the waiters who could stand in, as a part of a second.
  std::map<HostId, Subject> subjects_;
  std::set<HostId> hurried_;
  std::set<HostId> due_;  // Those for whom a verdict or a drain check may be posted soon.
  Time verdicts_end_ = kLongAgo;
  std::vector<HostId> renewing_;
  Time renewing_as_of_ = kLongAgo;
  Time surveyed_ = scheduler_.now();
  const Duration survey_after_;  // This much silence of a host that is polled by turns.
  Signal fell_due_{scheduler_};
  Signal verdicts_came_{scheduler_};
  Signal hurry_{scheduler_};
  Signal busy_{scheduler_};
  Tasks tasks_;
};

}  // namespace tenure
