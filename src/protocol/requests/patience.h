#pragma once

// How long a call for leases may take, whatever the load on the disks.

#include <algorithm>

#include "protocol/api.h"

namespace tenure {

// When a call that is made now gives up, if it has neither won nor been refused by then.
//
// Most calls end as their wait does, since they have met a holder. One that has yet to finish an
// attempt goes on for a moment. A short wait must still win a free lease: an image takes up to
// three ballots in a row, and a host that lacks a disk needs 3 s for each. A call with no wait
// names no time at all, so its one attempt gets nearly all of the 30 s that a client allows.
inline Time time_to_give_up(Time now, Duration wait) {
  constexpr Duration kOneAttempt = 25s;
  constexpr Duration kLeastWait = 10s;
  constexpr Duration kLastAttempt = 4s;
  if (wait <= 0s) return now + kOneAttempt;
  return now + std::clamp<Duration>(wait, kLeastWait, kLongestWait) + kLastAttempt;
}

// When a step that only improves an answer must end, if it may take `most`. Even a call that has
// given up can spare the moment that quick disks need.
inline Time end_of_last_step(Time now, Duration most, Time gives_up_at) {
  constexpr Duration kMoment = 250ms;
  return std::clamp(gives_up_at, now + kMoment, now + most);
}

}  // namespace tenure
