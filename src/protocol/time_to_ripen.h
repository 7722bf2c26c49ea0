#pragma once

#include "protocol/io/disks.h"

namespace tenure {

// How far apart a claim is written twice while its host lacks a disk: see Ripening.
inline Duration time_to_ripen(const Timers& timers) { return timers.renew + 2s; }

// How much longer a host may run than the pulses say, after a rollback that is too short to be
// noticed: see RenewalLimit. One that names more than two disks may lose one during any outage, and
// then needs time for a backlog too. One that names two must exchange a disk to need any.
inline Duration verdict_slack(DiskSet named, const Timers& timers) {
  return timers.renew + (named.count() > 2 ? 3s : 1s);
}
inline constexpr Duration kVerdictSlack = 2s;  // For two disks, with the default timers.

// Whether a ballot that goes without those disks still shares two with every majority. One of the
// two is honest, and on it the later writer sees the other.
inline bool leaves_two_in_common(const Disks& disks, DiskSet unused) {
  unused &= disks.in_use();
  return unused.none() || (unused.count() + 2 <= disks.majority() && !disks.step().is_joint());
}

}  // namespace tenure
