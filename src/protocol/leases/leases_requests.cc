// Requests: their admission, their deadlines, and when they are refused.

#include <algorithm>

#include "protocol/leases/leases.h"
#include "protocol/leases/refusal.h"

namespace tenure {
namespace {

using Kind = Outcome::Kind;

constexpr size_t kMostNamesInPlay = 4 * kMaxLeasesPerHost;
// Ballots that only collide show no holder, so even a request that does not wait tries this long.
constexpr Duration kPatienceWithRivals = 3s;
constexpr Duration kCheckObstaclesEvery = 250ms;

}  // namespace

Leases::RequestId Leases::acquire(AcquireRequest request, std::function<void(AcquireResult)> done) {
  const RequestId id = ++requests_made_;
  const Result<> admitted = admit(request);
  const Time deadline = scheduler_.now() + std::clamp<Duration>(request.wait, 0s, kLongestWait);
  if (admitted) {
    Lease& lease = find_or_add(request.lease);
    lease.queue.insert(id);
    if (!request.shared && request.wait > 0s) lease.waiting_writers.insert(id);
    if (request.presents != 0) lease.add_presenter(id);
    lease.changed.notify();
  }
  requests_.try_emplace(id, std::move(request), deadline, std::move(done), scheduler_);
  tasks_.spawn(attend(id, admitted));
  return id;
}

Result<> Leases::admit(const AcquireRequest& request) const {
  if (auto named = check_lease_name(request.lease); !named) return named;
  if (auto checked = check_value(request.value); !checked) return checked;
  if (request.shared && !request.value.empty()) return failure("a shared lease carries no value");
  if (request.image_disks && (*request.image_disks & ~disks_.all()).any()) {
    return failure("no such image disk: the disks are numbered 0 to {}", disks_.size() - 1);
  }
  if (leases_.size() >= kMostNamesInPlay && !leases_.contains(request.lease)) {
    return failure("this host already holds or waits for {} leases", kMostNamesInPlay);
  }
  return {};
}

// What stood in the way of a request that presents nothing may be out of date.
void Leases::Lease::add_presenter(RequestId id) {
  if (presenters.empty() && !is_held() && state != LeaseState::kDraining) refusal.reset();
  presenters.insert(id);
}

void Leases::cancel(RequestId id) {
  if (requests_.contains(id)) withdraw(id);
}

// Ends the request, unless a grant or a cancellation does so first.
Task<> Leases::attend(RequestId id, Result<> admitted) {
  co_await scheduler_.yield();
  while (requests_.contains(id)) {
    Request& request = requests_.at(id);
    auto result = admitted ? reason_to_give_up(id) : refused(admitted.error());
    if (result && admitted && !shut_ && !obstacle_() && refusal_may_be_old(id)) {
      result = co_await refuse_afresh(request.asked);
      if (!requests_.contains(id)) co_return;
    }
    if (result) co_return withdraw(id)(*result);
    const Time now = scheduler_.now();
    co_await request.changed.wait(now < request.deadline ? request.deadline
                                                         : now + kCheckObstaclesEvery);
  }
}

// Past its deadline, a request still waits for one attempt to end, as long as the disks answer.
std::optional<AcquireResult> Leases::reason_to_give_up(RequestId id) const {
  const Request& request = requests_.at(id);
  if (shut_) return unavailable(*shut_);
  const Lease& lease = leases_.at(request.asked.lease);
  const Generation presents = request.asked.presents;
  if (presents != 0 && lease.is_held() && lease.holder.generation > presents)
    return explain({Kind::kOutdated, lease.holder}, request.asked);
  const Time now = scheduler_.now();
  if (now < request.deadline) return std::nullopt;
  if (auto obstacle = obstacle_()) {
    const DiskSet missing = disks_.all() & ~(disks_.answering() & disks_.trusted());
    return unavailable(std::move(*obstacle), missing);
  }
  if (!lease.refusal) return std::nullopt;
  // Until its own attempt ends, what stood in the way of others says nothing to a presenter.
  if (presents != 0 && lease.refusal->kind == Kind::kOffered) return std::nullopt;
  // Other readers keep a reader out only by way of an earlier request that waits for them.
  if (request.asked.shared && presents == 0 && lease.refusal->host.shared &&
      !lease.refusal->awaits_drain()) {
    if (!is_behind_a_waiter(lease, id)) return std::nullopt;
    return explain({Kind::kQueued, member_->as_holder(0)}, request.asked);
  }
  const bool waited = request.asked.wait > 0s;
  const bool settled = lease.refusal->kind == Kind::kContended && !waited
                           ? now > request.deadline + kPatienceWithRivals
                           : lease.refusal_stands || waited;
  if (!settled) return std::nullopt;
  Outcome refusal = *lease.refusal;
  if (refusal.kind == Kind::kUndrained && refusal.undrained.any()) {
    refusal.undrained = ballots_->duties().still_undrained(refusal);
    if (refusal.undrained.none()) return std::nullopt;
  }
  return explain(refusal, request.asked);
}

bool Leases::is_behind_a_waiter(const Lease& lease, RequestId id) const {
  const auto waits = [this](RequestId other) { return requests_.at(other).asked.wait > 0s; };
  return (!lease.waiting_writers.empty() && *lease.waiting_writers.begin() < id) ||
         std::ranges::any_of(lease.presenters, waits);
}

bool Leases::refusal_may_be_old(RequestId id) const {
  const Lease& lease = leases_.at(requests_.at(id).asked.lease);
  return lease.refusal && id > lease.refusal_covers && lease.refusal->host.id != member_->id();
}

// For a request behind a local waiter, whose holder may have released before this request came.
Task<AcquireResult> Leases::refuse_afresh(AcquireRequest asked) {
  Bid bid(asked.lease, asked, asked.image_disks.value_or(disks_.all()), 0);
  const auto holder = co_await with_deadline(scheduler_, scheduler_.now() + kPatienceWithRivals,
                                             courtesy_->confirmed_holder(bid));
  co_return explain(holder && *holder ? **holder : Outcome{Kind::kQueued, member_->as_holder(0)},
                    asked);
}

std::function<void(AcquireResult)> Leases::withdraw(RequestId id) {
  const auto node = requests_.extract(id);
  Request& request = node.mapped();
  request.changed.notify();
  if (const auto lease = leases_.find(request.asked.lease); lease != leases_.end()) {
    lease->second.queue.erase(id);
    lease->second.presenters.erase(id);
    lease->second.waiting_writers.erase(id);
    lease->second.changed.notify();
  }
  return std::move(request.done);
}

void Leases::refuse(Lease& lease, const Outcome& refusal) {
  lease.refusal = refusal;
  lease.refusal_stands = true;
  const Time now = scheduler_.now();
  for (const RequestId id : lease.queue) {
    Request& request = requests_.at(id);
    if (now >= request.deadline || request.asked.presents != 0) request.changed.notify();
  }
}

}  // namespace tenure
