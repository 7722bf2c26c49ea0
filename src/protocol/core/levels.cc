#include "protocol/core/levels.h"

#include <map>
#include <numeric>

#include "protocol/io/quorum_read.h"
#include "protocol/layout/pulse.h"
#include "protocol/roster/rings.h"

namespace tenure {
namespace {

constexpr Duration kLateRenewal = 1s;

// The last pulse of each older host that was still renewing when any host last did.
Task<std::map<HostId, Stamp>> read_older_pulses(Disks& disks) {
  const Layout layout = disks.layout();
  std::vector<HostId> ids(layout.open_ids());
  std::iota(ids.begin(), ids.end(), 1);
  Ranges rings;
  const Reading reading = co_await read(disks, add_rings(rings, layout, ids), From::kAll);

  std::map<HostId, Pulse> last;
  Generation latest = 0;
  for (const HostId id : ids) {
    for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
      const std::optional<SectorView> sector = reading.newest(layout.pulse(id, slot));
      if (!sector || stamp_of(*sector) <= last[id].stamp) continue;
      last[id] = decode_pulse(*sector);
      latest = std::max(latest, last[id].clock);
    }
  }
  std::map<HostId, Stamp> older;
  for (const auto& [id, pulse] : last) {
    if (pulse.level < kOldestPeerLevel && pulse.clock != 0 &&
        pulse.clock + disks.timers().fence.count() >= latest)
      older[id] = pulse.stamp;
  }
  co_return older;
}

}  // namespace

// Such pulses may be all that a power loss has left, so only one that rises counts.
Task<Result<>> check_no_older_host_runs(Disks& disks) {
  if (disks.cluster().level >= kOldestPeerLevel || disks.step().is_taken()) co_return {};
  Board board(disks, [](HostId) {});
  board.absorb(co_await read(disks, Ranges(disks.layout().marks_and_head()), From::kAll));
  if (board.marks().level >= kOldestPeerLevel) co_return {};

  std::map<HostId, Stamp> before = co_await read_older_pulses(disks);
  if (before.empty()) co_return {};
  co_await disks.scheduler().sleep(disks.timers().slow_renew() + kLateRenewal);
  for (const auto& [id, stamp] : co_await read_older_pulses(disks)) {
    if (stamp <= before[id] || !disks.scheduler().defends("no-older-host-runs")) continue;
    co_return failure("the host with ID {} runs release 0.4.0: upgrade every host to 0.4.1 first",
                      id);
  }
  co_return {};
}

void keep_older_hosts_out(const Disks& disks, Board& board) {
  if (disks.cluster().level < kOldestPeerLevel && disks.scheduler().defends("older-hosts-stay-out"))
    board.post({.level = kOldestPeerLevel});
}

}  // namespace tenure
