// What this host knows of its own leases, for status and the metrics.

#include <algorithm>

#include "protocol/node_lease.h"
#include "protocol/requests/leases.h"

namespace tenure {

using State = LeaseState;

namespace {

void leave_out_if_followed(LeaseStatus& status, NewestTerms& terms) {
  if (!status.holder) return;
  terms.raise(status.lease, {status.holder->generation});
  if (status.holder->generation == terms.of(status.lease).generation) return;
  status = {.lease = status.lease, .claimants = status.claimants};
  if (!status.claimants.empty()) status.state = LeaseStatus::State::kClaimed;
}

}  // namespace

size_t Leases::held() const {
  return std::ranges::count_if(leases_, [this](const auto& named) {
    const auto& [name, lease] = named;
    // A host that is cut off could otherwise release this, leave, and run on with no watchdog. The
    // disks would show it to have died with the lease, and a certain fence would succeed.
    if (is_node_lease(name) && !lease.when_written.empty() &&
        scheduler_.defends("a-node-leaves-only-once-its-release-shows"))
      return true;
    if (lease.state == State::kNone) return false;
    const StrayWrites::Strays* strays = strays_->find(name);
    // A parked entry keeps its image disks, so whoever takes it over drains them.
    return (lease.is_held() && !is_parked(name)) || lease.state == State::kOffered ||
           shares_->in_use(name) || (strays != nullptr && strays->connected.any());
  });
}

LeaseCensus Leases::census() const {
  const Time now = scheduler_.now();
  LeaseCensus census;
  for (const auto& [name, lease] : leases_) {
    ++census.in_state[static_cast<size_t>(lease.state)];
    if ((lease.state == State::kEnding || lease.state == State::kDraining) &&
        !lease.is_kept_by_mount())
      census.longest_kept = std::max(census.longest_kept, now - lease.holder_ended);
  }
  return census;
}

void Leases::complete(std::vector<LeaseStatus>& statuses) {
  for (LeaseStatus& status : statuses) {
    // A list of every lease would push out the elections that clients ask about.
    if (statuses.size() <= kMaxWatchedLeases) leave_out_if_followed(status, newest_terms_);
    const auto own = leases_.find(status.lease);
    if (own == leases_.end()) continue;
    const Lease& lease = own->second;
    if (lease.is_held() && status.holder && status.holder->generation == lease.holder.generation)
      status.holder->pid = lease.holder.pid;
    if (!lease.kept_until.empty()) status.waits_for = lease.kept_until;
    if (lease.state == State::kEnding) status.state = LeaseStatus::State::kEnding;
  }
  if (member_ != nullptr) member_->notebook().commit();
}

}  // namespace tenure
