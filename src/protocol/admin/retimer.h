#pragma once

#include "protocol/chore.h"
#include "protocol/core/membership.h"
#include "protocol/events/chronicle.h"

namespace tenure {

// Changes the TimerSetting while hosts run: for an operator, or when the longest span that is
// allowed no longer suits what hosts need. model/retiming.pml has the rules.
//
// No host may have a longer span than any other waits for. So a change has two steps. A *proposal*
// only lengthens the wait, or shortens what is allowed. Some host *confirms* it once every live
// host's pulse repeats it, with a span that fits.
//
// A host that has no record yet cannot be waited for. But the confirming host's own record has the
// proposal on every disk first, so any later read of the table shows it, whichever disk forgets.
class Retimer {
 public:
  Retimer(Disks& disks, Roster& roster, Membership& member);

  // Returns once every live host has the span that rides this out, or names those that have not.
  Task<Chore<>> set(Duration ride_out, events::Chronicle& chronicle);
  // Lowers the limit to what such timers can need. That has two steps too: hosts promise to keep
  // to it, and only once every live one has do newcomers wait less. model/fence_limit.pml has why.
  Task<Chore<>> lower_limit(Duration ride_out, events::Chronicle& chronicle);

 private:
  const TimerSetting& setting() const { return disks_.setting(); }
  Duration bound(Duration fence) const { return disks_.at_least_a_claims(fence).fence; }
  DiskSet missing_disks() const;
  void post(TimerSetting next, uint64_t lead = 0);
  void propose(Tenths ride_out, Duration longest, uint64_t lead = 0);
  Task<Reading> read_every_host(Lane lane);
  Task<> take_census(Lane lane);
  void confirm_limit();
  Chore<> check_limit(Duration limit) const;
  Duration rest_before_a_census() const;
  Task<> keep_up();
  Task<bool> await_adoption(std::vector<HostId>& laggards);
  Setback blame(const std::vector<HostId>& laggards) const;

  Disks& disks_;
  Roster& roster_;
  Membership& member_;
  Scheduler& scheduler_;
  uint64_t posted_ = 0;  // The number of the last setting that this host made,
  Time posted_at_;       // and when.
  Tasks tasks_;
};

}  // namespace tenure
