#include "daemon/images/hidden_aliases.h"

#include <algorithm>
#include <map>
#include <set>

#include "daemon/images/ties.h"
#include "images/leases.h"

namespace tenure {
namespace {

// Each is tied to the offer whose generation a presenter needs.
void drop_companions_of_offers(std::vector<LeaseStatus>& leases) {
  std::set<std::pair<HostId, Tie>> offers;
  for (const LeaseStatus& lease : leases) {
    if (lease.tie && lease.holder)
      offers.emplace(lease.holder->id, tie_to_offer(lease.lease, lease.holder->generation));
  }
  std::erase_if(leases, [&](const LeaseStatus& lease) {
    return lease.tie && lease.holder && is_identity(lease.lease) &&
           offers.contains({lease.holder->id, *lease.tie});
  });
}

// Nothing links these. An image is taken after its aliases, so only a process's highest generation
// is sure to be an image's.
void keep_highest_of_the_ended(std::vector<LeaseStatus>& leases) {
  std::map<std::pair<HostId, pid_t>, Holder*> highest;
  for (LeaseStatus& lease : leases) {
    if (!lease.last_holder || !is_identity(lease.lease)) continue;
    Holder* other = &*lease.last_holder;
    const auto [found, is_first] = highest.try_emplace({other->id, other->pid}, other);
    if (is_first) continue;
    if (other->generation > found->second->generation) std::swap(other, found->second);
    other->generation = 0;
  }
}

}  // namespace

void hide_aliases(std::vector<LeaseStatus>& leases) {
  drop_companions_of_offers(leases);
  keep_highest_of_the_ended(leases);
}

}  // namespace tenure
