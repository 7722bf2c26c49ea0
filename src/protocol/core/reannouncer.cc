#include "protocol/core/reannouncer.h"

#include "protocol/time_to_ripen.h"

namespace tenure {

void Reannouncer::note_win(const Bid& bid) {
  if (disks_.layout().has_cache() && bid.joins == 0 &&
      !leaves_two_in_common(disks_, ~bid.sight.heard & ~disks_.gone()) &&
      bid.ripeness.ripe_at == kLongAgo &&
      scheduler_.defends("a-grant-under-leave-is-announced-again"))
    tasks_.spawn(announce_once_ripe(bid.lease));
}

Task<> Reannouncer::announce_once_ripe(std::string lease) {
  const Duration time = time_to_ripen(disks_.timers());
  co_await scheduler_.sleep(time + drift_allowance(time));
  if (member_.ledger().find(lease) == nullptr) co_return;
  scheduler_.reached("announcer: announced a grant again");
  member_.write_again(lease);
  member_.mirror().touch();
  member_.announcer().hint(row_of(LeaseKey::of(lease)));
}

}  // namespace tenure
