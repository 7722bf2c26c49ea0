#pragma once

#include "protocol/io/disks.h"

namespace tenure {

// How far apart a claim is written twice while its host lacks a disk: see Ripening.
inline Duration time_to_ripen(const Timers& timers) { return timers.renew + 2s; }

// Whether a ballot that goes without those disks still shares two with every majority. One of the
// two is honest, and on it the later writer sees the other.
inline bool leaves_two_in_common(const Disks& disks, DiskSet unused) {
  unused &= disks.in_use();
  return unused.none() || (unused.count() + 2 <= disks.majority() && !disks.step().is_joint());
}

}  // namespace tenure
