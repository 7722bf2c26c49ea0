// The checks on handovers.

#include <algorithm>

#include "sim/world/conduct.h"

namespace tenure::sim {

void Conduct::offers(const std::string& name) {
  if (Share& share = shares_[name]; share.readers > 0) {
    --share.readers;
    ++share.offers;
    return;
  }
  Ledger::Lease& lease = context_.ledger.leases[name];
  if (lease.holder != this) return;
  lease.holder = nullptr;
  lease.giver = this;
  lease.offered = true;
  // A claim takes an offer only once its ballot has found it.
  std::erase_if(lease.presenters, [](const Conduct* host) { return host->is_gone(); });
  lease.presenter_died = false;
}

void Conduct::has_offered(const std::string& name, Generation generation) {
  Ledger::Lease& lease = context_.ledger.leases[name];
  if (lease.generation == generation && lease.giver == this) lease.offer_returned = true;
}

std::optional<Generation> Conduct::untouched_offer(const std::string& name) const {
  const Ledger::Lease& lease = context_.ledger.leases[name];
  if (!lease.offer_returned || lease.presented || is_gone() || context_.now() >= deadline())
    return std::nullopt;
  return lease.generation;
}

void Conduct::closes_offer(const std::string& name, Generation generation) {
  if (Share& share = shares_[name]; share.offers > 0 && share.generation == generation) {
    --share.offers;
    return;
  }
  Ledger::Lease& lease = context_.ledger.leases[name];
  if (lease.generation == generation) lease.giver = nullptr;
}

void Conduct::presents(const AcquireRequest& request) {
  Ledger::Lease& lease = context_.ledger.leases[request.lease];
  if (!request.shared && request.presents >= lease.generation) lease.presenters.push_back(this);
  if (!request.shared && request.presents == lease.generation) lease.presented = true;
}

// A presenter may win, freeze past its expiry, and so never hand out the grant.
void Conduct::presents_too_late(const AcquireRequest& request) {
  Ledger::Lease& lease = context_.ledger.leases[request.lease];
  if (!request.shared && request.presents == lease.generation) lease.taken = true;
}

// Nobody can tell whether a presenter that has since died was granted the lease.
bool Conduct::offer_stands(const Ledger::Lease& lease) const {
  return lease.giver != nullptr && context_.now() < lease.giver->deadline() &&
         !lease.presenter_died && std::ranges::none_of(lease.presenters, &Conduct::is_gone);
}

void Conduct::calls_outdated(const AcquireRequest& request) {
  const Ledger::Lease& lease = context_.ledger.leases[request.lease];
  if (!runtime_->process().alive() || context_.ledger.doubts_disks) return;
  if (request.shared) return calls_share_outdated(request);
  if (request.presents != lease.generation || lease.taken || !offer_stands(lease)) return;
  context_.fail("host {} calls generation {} of {} outdated, but it is on offer", host_,
                request.presents, request.lease);
}

void Conduct::check_offer(const AcquireRequest& request, const Ledger::Lease& lease) {
  if (request.presents == 0) {
    if (!offer_stands(lease)) return;
    context_.fail("host {} cuts in on host {}'s offer of {}", host_, lease.giver->host_,
                  request.lease);
  } else if (request.presents != lease.generation) {
    context_.fail("host {} wins {} by presenting generation {}, but {} has been granted", host_,
                  request.lease, request.presents, lease.generation);
  } else if (!lease.offered) {
    context_.fail("host {} wins {} by presenting a generation that was never offered", host_,
                  request.lease);
  } else {
    context_.reach(lease.giver == this ? "sim: a lease is taken back"
                                       : "sim: a lease is handed over");
  }
}

}  // namespace tenure::sim
