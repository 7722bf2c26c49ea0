#pragma once

#include "protocol/io/pulses.h"

namespace tenure {

// The span that this host wants, so as to ride out what the operator asked for. It is longer on a
// coarse watchdog chip, on a transport that must log in again, and while pulses are far apart.
class SpanChoice {
 public:
  SpanChoice(const Disks& disks, const Pulses& pulses, Duration shortest_reset)
      : disks_(disks), pulses_(pulses), shortest_reset_(shortest_reset) {}

  Equipment equipment() const;
  Duration shortest_reset() const { return shortest_reset_; }
  void set_shortest_reset(Duration time) { shortest_reset_ = time; }

  // The present spell of needing a slow disk, which a successor carries on.
  struct Spell {
    Time since = kNever;
    Time last = kLongAgo;
  };
  Spell& slow_spell() { return slow_; }

  // Call it before each pulse.
  void look_at_the_disks();
  Span wanted() const;
  // The longest fence time that it may want at short notice.
  Duration needed() const;
  // After a renewal that earned that span.
  Duration renewal_interval(Span earned) const;

 private:
  Span lengthened(Duration pause) const;
  bool is_slow_for_good() const;
  bool lacks_room(size_t place) const;
  bool can_wait_for_a_span() const;
  Duration rest_for_slow_disks(Span earned) const;

  const Disks& disks_;
  const Pulses& pulses_;
  Duration shortest_reset_;
  Spell slow_;
};

}  // namespace tenure
