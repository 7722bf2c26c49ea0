#include "sim/world/endurance.h"

#include <algorithm>

namespace tenure::sim {

Endurance::Endurance(const Setup& setup) {
  const Timers& timers = setup.timers;
  // The time that a renewal has to get through, and the pace of a host's chores, against the
  // defaults'.
  const double patience = std::min(1.0, to_seconds(timers.expiry - timers.renew) / 28);
  const double pace = std::min(patience, to_seconds(timers.refresh()) / 10);
  latency = fault = from_seconds(2 * patience);
  iops = 2 * setup.hosts / pace;
  mib_s = setup.hosts / 64.0 / pace;
  between_faults = timers.fence + timers.renew + 6s;
}

bool Endurance::covers(const Speed& speed) const {
  const Duration straggle = speed.straggling > 0 ? 2 * speed.straggle : 0s;
  return speed.latency + speed.jitter + straggle <= latency && speed.crowd == 0 &&
         speed.iops.value_or(iops) >= iops && speed.mib_s.value_or(mib_s) >= mib_s;
}

}  // namespace tenure::sim
