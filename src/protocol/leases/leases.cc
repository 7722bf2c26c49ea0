#include "protocol/leases/leases.h"

#include <algorithm>

#include "protocol/leases/refusal.h"

namespace tenure {
namespace {

using Kind = Outcome::Kind;

constexpr size_t kMostNamesInPlay = 4 * kMaxLeasesPerHost;
constexpr Duration kLongestWait = std::chrono::years(10);
// Ballots that only collide show no holder, so even a request that does not wait tries this long.
constexpr Duration kPatienceWithRivals = 3s;
constexpr Duration kCheckObstaclesEvery = 250ms;

}  // namespace

Leases::Leases(Disks& disks, Obstacle obstacle)
    : disks_(disks), scheduler_(disks.scheduler()), obstacle_(std::move(obstacle)) {}

void Leases::open(Roster& roster, Areas& areas, Membership& member) {
  handovers_.emplace(disks_, roster, areas, member, [this](const auto& name, Generation taken) {
    close_offer(name, taken, [] {});
  });
  ballots_.emplace(disks_, roster, areas, *handovers_, member);
  courtesy_.emplace(disks_, roster, areas, *ballots_, member);
  clock_ = &roster.clock();
  member_ = &member;
  for (auto& [name, lease] : leases_) lease.changed.notify();
}

void Leases::shut(std::string reason) {
  shut_ = std::move(reason);
  for (auto& [id, request] : requests_) request.changed.notify();
}

Leases::RequestId Leases::acquire(AcquireRequest request, std::function<void(AcquireResult)> done) {
  const RequestId id = ++requests_made_;
  const Result<> admitted = admit(request);
  const Time deadline = scheduler_.now() + std::clamp<Duration>(request.wait, 0s, kLongestWait);
  if (admitted) {
    const auto [lease, is_new] = leases_.try_emplace(request.lease, scheduler_);
    lease->second.queue.insert(id);
    if (request.presents != 0) lease->second.add_presenter(id);
    lease->second.changed.notify();
    if (is_new) tasks_.spawn(serve(request.lease));
  }
  requests_.try_emplace(id, std::move(request), deadline, std::move(done), scheduler_);
  tasks_.spawn(attend(id, admitted));
  return id;
}

Result<> Leases::admit(const AcquireRequest& request) const {
  if (auto named = check_lease_name(request.lease); !named) return named;
  if (request.image_disks && (*request.image_disks & ~disks_.all()).any()) {
    return failure("no such image disk: this cluster's run from 0 to {}", disks_.size() - 1);
  }
  if (leases_.size() >= kMostNamesInPlay && !leases_.contains(request.lease)) {
    return failure("this host already holds or waits for {} leases", kMostNamesInPlay);
  }
  return {};
}

// What stood in the way of a request that presents nothing may be out of date.
void Leases::Lease::add_presenter(RequestId id) {
  if (presenters.empty() && !held) refusal.reset();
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
      if (leases_.at(request.asked.lease).decided) result.reset();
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
  if (presents != 0 && lease.held > presents)
    return explain({Kind::kOutdated, member_->as_holder(*lease.held)}, request.asked);
  const Time now = scheduler_.now();
  // A take-back that has won has used up the offer, so giving up now would lose the lease.
  if (now < request.deadline || lease.decided) return std::nullopt;
  if (auto obstacle = obstacle_()) return unavailable(std::move(*obstacle));
  if (!lease.refusal) return std::nullopt;
  // Until its own attempt ends, what stood in the way of others says nothing to a presenter.
  if (presents != 0 && lease.refusal->kind == Kind::kOffered) return std::nullopt;
  const bool waited = request.asked.wait > 0s;
  const bool settled = lease.refusal->kind == Kind::kContended && !waited
                           ? now > request.deadline + kPatienceWithRivals
                           : lease.refusal_stands || waited;
  if (!settled) return std::nullopt;

  return explain(*lease.refusal, request.asked);
}

bool Leases::refusal_may_be_old(RequestId id) const {
  const Lease& lease = leases_.at(requests_.at(id).asked.lease);
  return lease.refusal && id > lease.refusal_covers && lease.refusal->host.id != member_->id();
}

// For a request behind a local waiter, whose holder may have released before this request came.
Task<AcquireResult> Leases::refuse_afresh(AcquireRequest asked) {
  Bid bid(asked.lease, asked, {}, 0);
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
    lease->second.changed.notify();
  }
  return std::move(request.done);
}

Result<> Leases::release(const std::string& name, ImageWrites writes, std::function<void()> done) {
  const auto found = leases_.find(name);
  if (found == leases_.end() || !found->second.held || found->second.must_drain) {
    return failure("this host does not hold that lease");
  }
  Lease& lease = found->second;
  lease.must_drain = writes == ImageWrites::kAborted;
  if (!lease.must_drain) lease.held.reset();
  await_write(lease, std::move(done));
  return {};
}

Result<Generation> Leases::offer(const std::string& name, std::function<void()> done) {
  const auto found = leases_.find(name);
  const std::optional<Generation> held = found != leases_.end() ? found->second.held : std::nullopt;
  return release(name, ImageWrites::kEnded, std::move(done)).map([&] {
    handovers_->open_offer(name, *held);
    return *held;
  });
}

bool Leases::close_offer(const std::string& name, Generation generation,
                         std::function<void()> done) {
  if (!handovers_ || generation == 0 || handovers_->offer(name) != generation) return false;
  Lease& lease = leases_.at(name);
  lease.closing = true;
  await_write(lease, std::move(done));
  return true;
}

void Leases::await_write(Lease& lease, std::function<void()> done) {
  lease.when_written.push_back(std::move(done));
  lease.refusal.reset();
  lease.changed.notify();
}

size_t Leases::held() const {
  return std::ranges::count_if(leases_, [this](const auto& named) {
    const auto& [name, lease] = named;
    return lease.held || (offers(name) && !lease.closing);
  });
}

Task<bool> Leases::await_idle(Time deadline) {
  return idle_.until([this] { return leases_.empty(); }, deadline);
}

// Lives for as long as anybody here wants or holds the lease.
Task<> Leases::serve(std::string name) {
  Lease& lease = leases_.at(name);
  co_await scheduler_.yield();
  co_await lease.changed.until([&] { return ballots_ || lease.queue.empty(); });
  while (!lease.queue.empty() || offers(name) || !lease.when_written.empty()) {
    if (const std::optional<RequestId> id = next_in_line(name, lease);
        id && lease.when_written.empty()) {
      co_await pursue(name, lease, *id);
    } else if (lease.when_written.empty()) {
      if (const Generation offer = handovers_->offer(name))
        refuse(lease, {Kind::kOffered, member_->as_holder(offer)});
      co_await lease.changed.wait();
      lease.refusal.reset();
      continue;
    }
    if (std::exchange(lease.closing, false)) co_await handovers_->close_offer(name);
    handovers_->rest(name);
    const auto waiting = std::exchange(lease.when_written, {});
    if (!waiting.empty()) co_await member_->mirror().await_majority(member_->mirror().newest());
    if (!waiting.empty() && offers(name)) member_->vouch();
    for (const auto& done : waiting) done();
  }
  leases_.erase(name);
  if (leases_.empty()) idle_.notify();
}

std::optional<Leases::RequestId> Leases::next_in_line(const std::string& name,
                                                      const Lease& lease) const {
  if (!lease.presenters.empty()) return *lease.presenters.begin();
  if (lease.queue.empty() || offers(name)) return std::nullopt;
  return *lease.queue.begin();
}

// Returns once the request is gone or has lost its place, and any holding that it won has ended.
Task<> Leases::pursue(const std::string& name, Lease& lease, RequestId id) {
  const AcquireRequest asked = requests_.at(id).asked;
  const DiskSet image_disks = asked.image_disks.value_or(disks_.all());
  std::optional<Outcome> end;
  lease.refusal.reset();
  lease.refusal_covers = requests_made_;
  Tasks contender;
  if (!shut_) contender.spawn(contend({name, asked, image_disks, clock_->next()}, lease, end));
  co_await lease.changed.until(
      [&] { return end || next_in_line(name, lease) != id || !lease.when_written.empty(); });
  contender.cancel();
  lease.decided = false;
  lease.refusal_stands = false;
  // A take-back may have won just as its offer was to be closed.
  if (lease.closing && !offers(name)) {
    lease.closing = false;
    for (const auto& done : std::exchange(lease.when_written, {})) done();
  }
  if (!end || !requests_.contains(id)) co_return;
  if (end->kind != Kind::kWon) co_return withdraw(id)(explain(*end, asked));
  if (shut_ || !member_->live())
    co_return withdraw(id)(unavailable(shut_.value_or("this host's ID has expired")));
  co_await hold(lease, id, end->host.generation, image_disks);
}

Task<> Leases::contend(Bid bid, Lease& lease, std::optional<Outcome>& end) {
  Courtesy::Manner manner;
  for (;;) {
    std::optional<Outcome> rival = co_await courtesy_->look(bid, manner);
    const Outcome outcome = rival ? std::move(*rival) : co_await ballots_->attempt(bid);
    if (outcome.kind == Kind::kWon || outcome.kind == Kind::kFull ||
        outcome.kind == Kind::kOutdated) {
      end = outcome;
      lease.decided = true;
      co_return lease.changed.notify();
    }
    refuse(lease, outcome);
    co_await courtesy_->back_off(bid, manner, outcome);
    lease.refusal_stands = false;
  }
}

Task<> Leases::hold(Lease& lease, RequestId winner, Generation generation, DiskSet image_disks) {
  const Holder self = member_->as_holder(generation);
  lease.held = generation;
  refuse(lease, {Kind::kHeld, self});
  withdraw(winner)({AcquireResult::Outcome::kGranted, generation});
  co_await lease.changed.until([&] { return !lease.held || lease.must_drain; });
  if (lease.must_drain) {
    scheduler_.reached("leases: drained for a holder that died");
    const Time gone = scheduler_.now();
    refuse(lease, {.kind = Kind::kUndrained,
                   .host = self,
                   .undrained = disks_.drain_since(gone, image_disks)});
    co_await disks_.changed().until(
        [&] { return (image_disks & ~disks_.drained_since(gone)).none(); });
  }
  lease.held.reset();
  lease.must_drain = false;
  lease.refusal.reset();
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
