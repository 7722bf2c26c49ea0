#pragma once

#include <algorithm>
#include <array>
#include <span>

#include "protocol/time_to_ripen.h"

namespace tenure {

// How far this host's deadline may go, while a rollback could still hide its newest pulses from a
// judge. model/returns.pml has the rule.
//
//     H, on disks A and B            A                     Judge, on disks A and C
//     is cut off at 0 s
//     is back at 29 s, and renews
//     is cut off again               goes back 20 ms
//     would run until 65 s                                 gives the verdict at 36 s
//
// So each pulse names the disks that its host *renews on*, and a judge that hears two of those
// waits only the verdict_slack more. In return that pulse limits the host's deadline to its own and
// the slack, until all those disks have a later one. If one of them does not come back, the limit
// ends once the next pulse has stood for the time to ripen: a judge notices a rollback of that
// length.
//
// The slack lasts for that time, so an outage is ridden out as usual. It has no pointers, as a
// notebook keeps it.
class RenewalLimit {
 public:
  // For a pulse that is about to be sent. Returns what it names, which a retry may not change.
  DiskSet name(uint64_t number, Time deadline, DiskSet disks, const Timers& timers) {
    if (count_ > 0 && newest().number == number) return newest().disks;
    Time limit = deadline + verdict_slack(disks, timers);
    if (count_ == pulses_.size()) {
      limit = std::min(limit, newest().limit);
      disks |= newest().disks;
      --count_;
    }
    pulses_[count_++] = {number, limit, kNever, disks};
    return disks;
  }
  DiskSet last_named() const { return count_ > 0 ? newest().disks : DiskSet(); }

  // The newest pulse, which was first `sent` then, has come to count.
  void note_counted(Time sent, const Disks& disks) {
    const Time now = disks.scheduler().now();
    for (size_t index = 0; index + 1 < count_; ++index)
      pulses_[index].followed = std::min(pulses_[index].followed, now);
    drop([&](const Named& pulse) { return pulse.followed < sent - time_to_stand(disks); });
  }
  // `later(number)` gives the disks that have acknowledged a pulse after that one.
  template <typename Later>
  void note_acknowledged(const Disks& disks, Later later) {
    drop([&](const Named& pulse) {
      const DiskSet lacking = disks.in_use() & ~disks.gone() & ~later(pulse.number);
      return pulse.followed != kNever &&
             ((pulse.disks & lacking).none() || leaves_two_in_common(disks, lacking));
    });
  }

  Time latest_deadline() const { return strictest().limit; }
  // A pulse that is sent from then on raises that. Call it only while there is a limit.
  Time rises_from(const Disks& disks) const {
    return strictest().followed + time_to_stand(disks) + 1us;
  }

 private:
  struct Named {
    uint64_t number = 0;
    Time limit;
    Time followed;  // When a later pulse first counted.
    DiskSet disks;
  };

  static Duration time_to_stand(const Disks& disks) {
    const Duration time = time_to_ripen(disks.timers());
    return time + drift_allowance(time);
  }
  Named strictest() const {
    Named found{.limit = kNever};
    for (const Named& pulse : std::span(pulses_).first(count_)) {
      if (pulse.followed != kNever && pulse.limit < found.limit) found = pulse;
    }
    return found;
  }
  const Named& newest() const { return pulses_[count_ - 1]; }
  template <typename Test>
  void drop(Test test) {
    count_ = std::remove_if(pulses_.begin(), pulses_.begin() + count_, test) - pulses_.begin();
  }

  // Those that a judge may take for the last, the oldest first.
  std::array<Named, 8> pulses_{};
  size_t count_ = 0;
};

}  // namespace tenure
