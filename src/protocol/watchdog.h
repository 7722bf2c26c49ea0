#pragma once

#include <functional>

#include "base/result.h"
#include "base/time.h"
#include "protocol/timers.h"

namespace tenure {

// The promise to reset this host by a deadline, whatever becomes of the caller.
// A callback never runs from inside a call to this interface.
class Watchdog {
 public:
  virtual ~Watchdog() = default;

  // Starts an incarnation. Success means that the host will be reset by `deadline`.
  // It fails while an earlier incarnation is still armed.
  virtual void arm(Time deadline, const Timers& timers, std::function<void(Result<>)> done) = 0;

  // The least time from a feed to the reset that the device offers. Known once this has armed.
  virtual Duration shortest_reset() const = 0;

  // Moves the deadline later, to the timers' fence time after a renewal. If this comes too late,
  // the host is reset all the same.
  virtual void extend(Time deadline, const Timers& timers) = 0;

  // Returns once the watchdog has answered, or has gone.
  virtual void ping(std::function<void()> done) = 0;

  // Has the host reset soon, and refuses to extend or disarm from then on. It gives the deadline.
  virtual void hasten(std::function<void(Result<Time>)> done) = 0;

  // Ends the incarnation. The caller has no holders and no writes in flight.
  virtual void disarm(std::function<void()> done) = 0;
};

}  // namespace tenure
