#include "protocol/trust/peer_releases.h"

#include <algorithm>

#include "protocol/core/rings.h"

namespace tenure {

bool PeerReleases::all_newer_since(Time time) {
  if (all_newer_at_ >= time) return true;
  if (!std::exchange(looking_, true)) tasks_.spawn(look());
  return false;
}

// A daemon's first pulse passes for an old one, so the answer may change with any renewal.
Task<> PeerReleases::look() {
  Scheduler& scheduler = disks_.scheduler();
  const Time began = scheduler.now();
  co_await roster_.read(disks_.layout().table(), From::kMajority);
  const std::vector<HostId> ids = roster_.live_ids();
  Ranges ranges;
  co_await roster_.read(add_rings(ranges, disks_.layout(), ids), From::kMajority);
  if (std::ranges::all_of(ids, [&](HostId id) { return id == own_ || roster_.pulse(id).reach; }))
    all_newer_at_ = began;
  co_await scheduler.sleep(disks_.timers().renew / 4);
  looking_ = false;
}

}  // namespace tenure
