#pragma once

#include "cli/doctor/doctor.h"
#include "tenure/types.h"

namespace tenure::doctor {

// Says what a host that has joined rides out, and what that costs a failover.
inline void check_timers(const Status& status, Findings& findings) {
  if (status.state != "joined" || !status.timers) return;
  const Status::Timing& timers = *status.timers;
  Check check(findings, "timers");
  const std::string facts = fmt::format(
      "this host rides out {:.4g} s without a majority of the disks, and has a fence time of "
      "{:.4g} s",
      timers.ride_out_s, timers.fence_s);
  if (timers.ride_out_s >= timers.wanted_ride_out_s) return check.ok(facts);
  check.warn(fmt::format("{}. It should ride out {} s", facts, timers.wanted_ride_out_s),
             "It takes a longer fence time once every disk is ok and every host renews. If it does "
             "not, use a watchdog with shorter timeouts");
}

}  // namespace tenure::doctor
