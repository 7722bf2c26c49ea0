#pragma once

#include "protocol/timers.h"

namespace tenure {

// The spans of this host's last two pulses.
//
// The watchdog's deadline never moves back, so a pulse's span reaches the latest deadline that it
// or any earlier pulse could earn. A span thus grows at once, and shrinks by a second each second.
struct OwnSpan {
  Span counted;  // Of the last pulse that a majority acknowledged.
  Span newest;

  // For a pulse that is dated `interval` after the one that counted.
  void begin_pulse(Span wanted, Duration interval) {
    newest = longer_of(wanted, {counted.expiry - interval, counted.fence - interval});
  }
  // Only once the watchdog has promised that. It counts from the date of the pulse that counted.
  void cut_short(Duration fence, Duration interval) {
    counted = {std::min<Duration>(counted.expiry, fence - 2s), std::min(counted.fence, fence)};
    begin_pulse({}, interval);
  }
  // A judge that finds the newest too late goes by the one before, which it may never have seen.
  Span stated() const { return longer_of(counted, newest); }

 private:
  static Span longer_of(Span one, Span other) {
    return {std::max(one.expiry, other.expiry), std::max(one.fence, other.fence)};
  }
};

}  // namespace tenure
