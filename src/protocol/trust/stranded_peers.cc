#include "protocol/trust/stranded_peers.h"

#include "protocol/roster/rings.h"
#include "protocol/trust/summons.h"

namespace tenure {
namespace {

constexpr Duration kLookEvery = 250ms;

}  // namespace

Task<DiskSet> await_word_of_stranded_peers(Disks& disks, Roster& roster) {
  Scheduler& scheduler = disks.scheduler();
  const Time asked = scheduler.now();
  for (Summons summons(disks, roster);; co_await scheduler.sleep(kLookEvery)) {
    summons.post();
    const std::vector<HostId> ids = roster.live_ids();
    Ranges ranges(disks.layout().marks());
    const Reading rings = co_await roster.read(add_rings(ranges, disks.layout(), ids), From::kAll);
    DiskSet vouched;
    DiskSet owed;
    for (const HostId id : ids) {
      for (const auto& [place, pulse] : summons.answers(rings, id)) {
        if (!pulse.has_served || !pulse.vouches || disks[place].session_opened() > asked) continue;
        vouched.set(place);
        owed |= pulse.owes_drains;
      }
    }
    if (scheduler.defends("stranded-peers-vouch-for-a-majority") ? disks.is_majority(vouched)
                                                                 : vouched.any())
      co_return owed;
  }
}

}  // namespace tenure
