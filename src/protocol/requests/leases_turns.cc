// Which of this host's requests for a lease may bid. They go in order, presenters first, except
// that one which waits for a drain lets by those that may not need to. So does one that waits for
// a share to be offered.

#include <algorithm>

#include "protocol/requests/leases.h"

namespace tenure {
namespace {

using Kind = Outcome::Kind;
using State = LeaseState;

Outcome waiting_for(const StrayWrites::Strays& strays, DiskSet undrained, DiskSet all) {
  return {.kind = Kind::kUndrained,
          .host = strays.holder,
          .undrained = undrained,
          .checks_since = kNever,
          .unmapped = strays.image_disks.all == all};
}

}  // namespace

std::optional<Leases::RequestId> Leases::next_in_line(const std::string& name,
                                                      const Lease& lease) const {
  if (lease.is_held()) return std::nullopt;
  const RequestId next = whose_turn(lease);
  if (next == 0) return std::nullopt;
  if (!lease.presenters.empty()) return next;
  const bool shared = requests_.at(next).asked.shared;
  if (offered(name) != 0 || (lease.state == State::kShared && !shared)) return std::nullopt;
  return next;
}

// Early presenters keep looking again, and on slow disks leave no gap for a ballot. So the first
// reader that waits only for them has one attempt to itself. Returns 0 if there is none.
Leases::RequestId Leases::reader_to_let_by(const Lease& lease) const {
  if (lease.presenters.empty() || !requests_.at(*lease.presenters.begin()).is_early()) return 0;
  for (const std::set<RequestId>* ids : {&lease.presenters, &lease.queue}) {
    for (const RequestId id : *ids) {
      const Request& request = requests_.at(id);
      if (!request.asked.shared) return 0;
      if (!request.obstacle && !own_strays(lease, id)) return id;
      if (request.asked.presents != 0 && !request.is_early()) return 0;
    }
  }
  return 0;
}

// Returns 0 if it is nobody's.
Leases::RequestId Leases::whose_turn(const Lease& lease) const {
  const RequestId reader = reader_to_let_by(lease);
  const bool is_trying =
      is_pending(lease.turn) && requests_.at(lease.turn).state == Request::State::kTrying;
  if (reader != 0 && (!is_trying || lease.turn == reader)) return reader;
  const std::set<RequestId>& ids = lease.presenters.empty() ? lease.queue : lease.presenters;
  const bool has_turn = ids.contains(lease.turn) && !own_strays(lease, lease.turn);
  RequestId first_parked = 0;
  for (const RequestId id : ids) {
    if (own_strays(lease, id)) continue;
    // A ballot that was cut short each time that an earlier request looked again would never end.
    if (drain_awaited(lease, id) == nullptr)
      return has_turn && is_trying && need_of(id) != lease.turn_need ? lease.turn : id;
    if (first_parked == 0) first_parked = id;
  }
  // Plain readers go by too, as far as the first writer.
  const auto is_early = [&](RequestId id) {
    const Outcome* awaited = drain_awaited(lease, id);
    return awaited != nullptr && !awaited->awaits_drain();
  };
  if (!lease.presenters.empty() && std::ranges::all_of(lease.presenters, is_early)) {
    const auto next = std::ranges::find_if(
        lease.queue, [&](RequestId id) { return !lease.presenters.contains(id); });
    if (next != lease.queue.end() && requests_.at(*next).asked.shared && !own_strays(lease, *next))
      return *next;
  }
  return has_turn ? lease.turn : first_parked;
}

// What the request is parked for, or an earlier one with its need.
const Outcome* Leases::drain_awaited(const Lease& lease, RequestId id) const {
  for (const RequestId parked : lease.parked) {
    if (parked <= id && need_of(parked) == need_of(id)) return &*requests_.at(parked).obstacle;
  }
  return nullptr;
}

Task<> Leases::unpark(Lease& lease, RequestId id) {
  const AcquireRequest& asked = requests_.at(id).asked;
  const Bid bid(asked.lease, asked, image_disks_of(id), 0);
  co_await contention_->await_news_of_drain(bid, *requests_.at(id).obstacle);
  advance(id, Request::State::kQueued);
  lease.changed.notify();
}

// What this host has of the lease, which is why nobody is next in line.
Outcome Leases::own_obstacle(const std::string& name, const Lease& lease) const {
  if (lease.is_held()) {
    const Phase phase = lease.state == State::kEnding ? Phase::kEnding : Phase::kGranted;
    return {.kind = Kind::kHeld, .host = lease.holder, .phase = phase};
  }
  if (lease.state == State::kShared)
    return {Kind::kHeld, member_->as_holder(shares_->generation(name), true)};
  if (lease.state != State::kDraining) return {Kind::kOffered, member_->as_holder(offered(name))};
  const StrayWrites::Strays& strays = *strays_->find(name);
  return waiting_for(strays, strays.undrained, disks_.all());
}

// The writes of this host's ended holders that the request must wait for. A writer's entry can
// answer for the rest, since it keeps everybody out. A reader's would hide them from other readers.
std::optional<Outcome> Leases::own_strays(const Lease& lease, RequestId id) const {
  if (lease.state == State::kNone || lease.state == State::kShared || lease.is_held())
    return std::nullopt;
  const AcquireRequest& asked = requests_.at(id).asked;
  const StrayWrites::Strays* strays = strays_->find(asked.lease);
  if (strays == nullptr) return std::nullopt;
  DiskSet undrained = strays->undrained;
  if (!asked.shared) undrained &= must_drain(strays->image_disks, image_disks_of(id));
  if (undrained.none()) return std::nullopt;
  return waiting_for(*strays, undrained, disks_.all());
}

// A presenter that waits for those writes runs no ballot, which would tell it so. Shares with
// different generations can last side by side.
bool Leases::is_superseded_by_strays(const AcquireRequest& presenter) const {
  const StrayWrites::Strays* strays = strays_ ? strays_->find(presenter.lease) : nullptr;
  return strays != nullptr && strays->holder.generation >= presenter.presents &&
         presenter.presents != offered(presenter.lease) &&
         !(strays->holder.shared && presenter.shared);
}

}  // namespace tenure
