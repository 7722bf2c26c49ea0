// Requests: their admission, their deadlines, and when they are refused.

#include <algorithm>

#include "protocol/core/drain_wording.h"
#include "protocol/io/disk_status.h"
#include "protocol/io/queue_bound.h"
#include "protocol/node_lease.h"
#include "protocol/requests/leases.h"
#include "protocol/requests/patience.h"
#include "protocol/requests/refusal.h"
#include "protocol/time_to_ripen.h"

namespace tenure {
namespace {

using Kind = Outcome::Kind;

constexpr size_t kMostNamesInPlay = 4 * kMaxLeasesPerHost;
// Ballots that only collide show no holder, so even a request that does not wait tries this long.
constexpr Duration kPatienceWithRivals = 3s;
// A comparison of the disks, or a drain check, usually takes a moment. But a sector that fails can
// hold the one up for good, and the other can be set to a minute.
constexpr Duration kPatienceWithAudits = 12s;
constexpr Duration kLeastPatienceWithWills = 2s;
constexpr Duration kPatienceWithCrowds = 2s;
constexpr Duration kCheckObstaclesEvery = 250ms;
// A call returns within this long of its wait's end, unless a disk is slow. At its last look before
// then, there is no time left to see whether a short silence is a stall.
constexpr Duration kAnswerWithin = 15s;
constexpr Duration kLastLook = kAnswerWithin - kCheckObstaclesEvery - 50ms;
constexpr Duration kShortSilence = 250ms;
constexpr const char* kNoWills =
    "the list of lost leases cannot be read or written on a majority of disks";
constexpr const char* kOverloaded =
    "the disks are overloaded: the cluster's hosts ask for more leases than they can serve";

// A disk that has fallen silent can count as slow too, but more time would not help then.
Duration patience_with_ripening(const Disks& disks) {
  const bool is_slow = (disks.slow() & disks.answering()).any();
  const Duration usual = kAnswerWithin - 1s + (is_slow ? kPatienceWithAudits : 0s);
  return std::max(usual, time_to_ripen(disks.timers()) + 2s);
}

// Whether the refusal lasts until that host acts, or is found dead.
bool awaits_its_host(const Outcome& refusal) {
  return refusal.host.id != 0 && refusal.kind != Kind::kUndrained;
}

}  // namespace

Leases::RequestId Leases::acquire(AcquireRequest request, std::function<void(AcquireResult)> done) {
  const RequestId id = ++requests_made_;
  // A node's work may be on any array, even a later one, whatever the map or its caller says.
  if (takes_a_node_lease(request) && scheduler_.defends("a-node-lease-has-every-disk"))
    request.image_disks.reset();
  const Result<> admitted = admit(request);
  const Time deadline = scheduler_.now() + std::clamp<Duration>(request.wait, 0s, kLongestWait);
  const bool is_a_step = request.gives_up_at.has_value();
  last_asked_ = scheduler_.now();
  if (!is_a_step) request.gives_up_at = time_to_give_up(scheduler_.now(), request.wait);
  if (admitted) {
    Lease& lease = find_or_add(request.lease);
    lease.queue.insert(id);
    if (!request.shared && request.wait > 0s) lease.waiting_writers.insert(id);
    if (request.presents != 0 || request.overtakes) lease.add_presenter(id);
    lease.changed.notify();
  }
  requests_.try_emplace(id, std::move(request), deadline, std::move(done), scheduler_, is_a_step);
  tasks_.spawn(attend(id, admitted));
  return id;
}

// The places may change, or not be known yet, so a request is looked at again in its turn.
Result<> Leases::check_image_disks(const AcquireRequest& request) const {
  const DiskSet named = request.image_disks.value_or(DiskSet());
  const Step& step = disks_.step();
  // A guest that was defined before a disk left still names it, in each of its leases. A refusal
  // would keep it down for good, so those count as unmapped: see ImageArrays.
  const bool may_have_left = step.places.any() && scheduler_.defends("a-guest-outlives-its-disk");
  if ((named & ~disks_.all()).any() && disks_.identified() && !may_have_left)
    return failure("no such image disk: the disks are numbered {}", describe_places(disks_.all()));
  const bool is_new = request.if_lost == 0 && request.presents == 0;
  if (is_new && step.leaving && !step.vacated && (named & step.moving).any() &&
      scheduler_.defends("no-image-on-a-leaving-disk"))
    return failure("disk {} is being removed", places_in(named & step.moving).front());
  // If the change were taken back, no takeover would wait for that array.
  if (is_new && !step.leaving && (named & step.moving).any() && (disks_.all() & ~named).any() &&
      scheduler_.defends("no-image-on-a-disk-being-added"))
    return failure("disk {} is still being added", places_in(named & step.moving).front());
  // An offer's lease is there to be found already, and its guest must be able to run on.
  if (const DiskSet closed = named & step.closed_to_images();
      closed.any() && step.moving.none() && request.presents == 0 &&
      scheduler_.defends("no-image-on-a-disk-being-replaced"))
    return failure("disk {} is being replaced", places_in(closed).front());
  return {};
}

Result<> Leases::admit(const AcquireRequest& request) const {
  if (auto named = check_lease_name(request.lease); !named) return named;
  if (auto checked = check_value(request.value); !checked) return checked;
  if (request.shared && !request.value.empty()) return failure("a shared lease carries no value");
  if (auto placed = check_image_disks(request); !placed) return placed;
  if (leases_.size() >= kMostNamesInPlay && !leases_.contains(request.lease)) {
    return failure("this host already holds or waits for {} leases", kMostNamesInPlay);
  }
  return rule_(request);
}

// A guest that is only paused here has its lease already, and must be able to run again.
Result<> Leases::check_queues_for(const AcquireRequest& request) const {
  const bool takes_back = request.presents != 0 && member_ != nullptr &&
                          (request.presents == offered(request.lease) ||
                           request.presents == shares_->generation(request.lease));
  if (takes_back || request.image_disks == DiskSet()) return {};
  return check_queue_bound(disks_);
}

// A take-back, or one more reader of a share, gives this host nothing new.
Result<> Leases::check_cordon_for(const AcquireRequest& request) const {
  const std::string& name = request.lease;
  if (cordoned_ != true || request.is_admitted || name.starts_with(kOwnLeasePrefix)) return {};
  if (is_node_lease(name)) return {};
  const bool joins = leases_.at(name).state == LeaseState::kShared &&
                     (request.shared || !scheduler_.defends("cordon-lets-only-readers-join"));
  if (joins || (request.presents != 0 && request.presents == offered(name))) return {};
  return failure("this host is cordoned, so it takes no new lease: see `tenure uncordon`");
}

// What stood in the way of a request that presents nothing may be out of date.
void Leases::Lease::add_presenter(RequestId id) {
  if (presenters.empty() && !is_held() && state != LeaseState::kDraining) refusal.reset();
  presenters.insert(id);
}

void Leases::set_cordoned(std::optional<bool> cordoned) {
  if (cordoned == cordoned_) return;
  if (cordoned == true || cordoned_ == true)
    scheduler_.log(LogLevel::kInfo, "this host is {}cordoned",
                   cordoned == true ? "" : "no longer ");
  cordoned_ = cordoned;
  cordon_changed_.notify();
  for (auto& [id, request] : requests_) request.changed.notify();
}

void Leases::agree_on_names(NameSet names, Duration wait, OnAgreement done) {
  const Time deadline = scheduler_.now() + std::clamp<Duration>(wait, 0s, kLongestWait);
  tasks_.spawn(await_agreement(names, deadline, std::move(done)));
}

Task<> Leases::await_agreement(NameSet names, Time deadline, OnAgreement done) {
  co_await scheduler_.yield();
  std::optional<NameAgreement::Refusal> answer;
  Signal answered(scheduler_);
  const auto ask = [&]() -> Task<> {
    while (!name_agreement_) co_await scheduler_.sleep(kCheckObstaclesEvery);
    answer = co_await name_agreement_->reach(names);
    answered.notify();
  };
  Tasks asker;
  asker.spawn(ask());
  while (!co_await answered.until([&] { return answer.has_value(); },
                                  scheduler_.now() + kCheckObstaclesEvery)) {
    if (shut_) co_return done(unavailable(*shut_));
    if (scheduler_.now() < deadline) continue;
    if (auto obstacle = obstacle_()) co_return done(unavailable(std::move(*obstacle)));
    if (scheduler_.now() >= deadline + kPatienceWithAudits)
      co_return done(unavailable(std::string(kNamesNotCompared) + describe_wait_for_trust(disks_)));
  }
  done(std::move(*answer));
}

void Leases::cancel(RequestId id) {
  if (requests_.contains(id)) withdraw(id);
}

bool Leases::is_pending(RequestId id) const {
  const auto request = requests_.find(id);
  return request != requests_.end() && request->second.state != Request::State::kRefused;
}

// Keeps the lease's sets in step with the request.
void Leases::advance(RequestId id, Request::State next) {
  Request& request = requests_.at(id);
  std::ignore = scheduler_.check(request.may_become(next), "a request makes only listed moves");
  request.state = next;
  if (next != Request::State::kQueued) request.unparker.cancel();
  const auto found = leases_.find(request.asked.lease);
  if (found == leases_.end()) return;  // It was never admitted.
  Lease& lease = found->second;
  if (next == Request::State::kRefused) {
    for (auto* ids : {&lease.queue, &lease.presenters, &lease.waiting_writers, &lease.parked})
      ids->erase(id);
    request.changed.notify();
    return lease.changed.notify();
  }
  std::ignore = scheduler_.check(request.has_the_turn() == (lease.turn == id),
                                 "only the request that has the turn bids");
  if (request.lets_others_by()) {
    lease.parked.insert(id);
  } else {
    lease.parked.erase(id);
  }
  if (next == Request::State::kParked) request.unparker.spawn(unpark(lease, id));
}

// Ends the request, unless a grant or a cancellation does so first.
Task<> Leases::attend(RequestId id, Result<> admitted) {
  co_await scheduler_.yield();
  if (!admitted && is_pending(id)) withdraw(id)(refused(admitted.error()));
  while (is_pending(id) && !end_if_due(id)) {
    Request& request = requests_.at(id);
    const Time now = scheduler_.now();
    const Time next = now < request.deadline ? request.deadline : now + kCheckObstaclesEvery;
    const Time last = *request.asked.gives_up_at;
    co_await request.changed.wait(now < last ? std::min(next, last) : next);
  }
}

bool Leases::end_if_due(RequestId id) {
  if (const std::optional<AcquireResult> result = reason_to_give_up(id)) {
    withdraw(id)(*result);
    return true;
  }
  if (const std::optional<Refusal> refusal = final_refusal(id)) {
    tasks_.spawn(send_refusal(id, *refusal));
    return true;
  }
  if (scheduler_.now() < *requests_.at(id).asked.gives_up_at || is_being_granted(id) ||
      !scheduler_.defends("a-wait-is-kept-under-load"))
    return false;
  scheduler_.reached("requests: gave up on an attempt");
  const AcquireResult result = reason_for_lateness(id);
  withdraw(id)(result);
  return true;
}

Task<> Leases::send_refusal(RequestId id, Refusal refusal) {
  const AcquireRequest asked = requests_.at(id).asked;
  Outcome& outcome = refusal.outcome;
  if (refusal.may_be_old || outcome.unconfirmed) outcome = co_await refuse_afresh(asked, refusal);
  if (!is_pending(id)) co_return;
  // The loser of a race may have yet to read who won it.
  if (outcome.kind == Kind::kHeld && roster_->retired(outcome.host.id, outcome.host.epoch) &&
      scheduler_.defends("no-dead-host-is-said-to-hold"))
    outcome = {};
  // It leaves its queue first, or its bid would start to poll and judge the holder.
  advance(id, Request::State::kRefused);
  std::optional<Silence> silence;
  if (awaits_its_host(outcome) && outcome.host.id != member_->id())
    silence = co_await silences_->of(outcome.host);
  if (requests_.contains(id)) withdraw(id)(explain(outcome, asked, silence));
}

// Earlier steps may have used up a call's patience, and quick disks need only a moment.
bool Leases::are_wills_overdue(Time awaited_since, Time wait_ends) const {
  const Time now = scheduler_.now();
  return awaited_since < now - kLeastPatienceWithWills && disks_.slow().none() &&
         now > wait_ends + kPatienceWithAudits;
}

std::optional<AcquireResult> Leases::reason_to_give_up(RequestId id) const {
  const Request& request = requests_.at(id);
  if (shut_) return unavailable(*shut_);
  const Lease& lease = leases_.at(request.asked.lease);
  const Time now = scheduler_.now();
  // A probation may have used up most of the time by which a call may outlast its wait.
  const Time wills_due = std::clamp(lease.awaits_wills_since, request.deadline,
                                    request.deadline + kPatienceWithAudits + kPatienceWithRivals);
  if (lease.awaits_wills_since != kNever && wills_due < now - kPatienceWithAudits)
    return unavailable(kNoWills);
  if (are_wills_overdue(lease.awaits_wills_since, request.deadline)) return unavailable(kNoWills);
  if (is_being_granted(id)) return std::nullopt;
  if (const Result<> within = check_queues_for(request.asked); !within)
    return refused(within.error());
  if (const Result<> open = check_cordon_for(request.asked); !open)
    return unavailable(open.error());
  const Generation presents = request.asked.presents;
  if (presents != 0 && lease.is_held() && lease.holder.generation > presents &&
      taker_of(lease) != id)
    return explain({Kind::kOutdated, lease.holder}, request.asked);
  if (presents != 0 && is_superseded_by_strays(request.asked))
    return explain({Kind::kOutdated}, request.asked);
  if (now < request.deadline) return std::nullopt;
  const Duration overdue = now - request.deadline;
  // Claims that ripened, its own or those ahead of it, may have used up the time for an answer.
  const bool met_ripening = lease.ripens || lease.ripened > request.deadline;
  if (met_ripening && overdue >= patience_with_ripening(disks_) && !is_being_granted(id))
    return reason_for_lateness(id);
  if (auto reason = reason_not_to_vote(overdue)) return reason;
  if (is_shed(id)) return unavailable(kOverloaded);
  // The join may have used up most of the time for an answer, and left too little for an attempt.
  if (opened_at_ > request.deadline && overdue >= kLastLook && !roster_->is_on_probation())
    return unavailable("this host has only just joined, and no attempt has ended yet");
  return std::nullopt;
}

// For a request whose wait has ended. If the fleet asks for more than the disks can serve, a
// backlog would keep them full long afterwards. So what has yet to claim is refused, at no cost to
// them. A request with no wait names no time, and keeps its one attempt unless others pile up
// behind it.
bool Leases::is_shed(RequestId id) const {
  const Request& request = requests_.at(id);
  const AcquireRequest& asked = request.asked;
  if (!pacer_ || !pacer_->crowds().is_holding_back() || request.is_a_step || request.obstacle ||
      request.state != Request::State::kTrying || asked.presents != 0 || asked.if_lost != 0 ||
      member_->ledger().find(asked.lease) != nullptr)
    return false;
  const Time due = request.deadline - std::max(asked.wait, 0us) + kPatienceWithCrowds;
  return (asked.wait > 0s ? scheduler_.now() : last_asked_) >= due &&
         scheduler_.defends("overload-sheds-requests");
}

// What keeps this host from all ballots, unless it may pass before a request is much more overdue.
std::optional<AcquireResult> Leases::reason_not_to_vote(Duration overdue) const {
  const DiskSet missing = disks_.all() & ~(disks_.answering() & disks_.trusted());
  if (auto obstacle = obstacle_()) return unavailable(std::move(*obstacle), missing);
  if (!disks_.is_majority(disks_.trusted()) && overdue >= kPatienceWithAudits) {
    const char* why = disks_.probation_ends() == kLongAgo
                          ? "they answer, but could not be compared in time"
                          : "they may have been restored, and some host has yet to answer";
    return unavailable(
        fmt::format("no majority of disks: {}{}", why, describe_wait_for_trust(disks_)), missing);
  }
  // A running peer ends it within two renewals.
  const Duration probation =
      std::clamp(3 * disks_.timers().renew, kPatienceWithAudits, 2 * kPatienceWithAudits);
  if ((roster_ == nullptr || roster_->is_on_probation()) && overdue >= probation) {
    return unavailable(
        "this host has just started, and none of the hosts that the disks show has answered: it "
        "grants nothing until one does, or for a fence time" +
        describe_wait_for_trust(disks_));
  }
  const DiskSet draining = member_ != nullptr ? member_->draining() : DiskSet();
  if (draining.any() && !disks_.is_majority(disks_.usable() & ~missing & ~draining) &&
      overdue >= kPatienceWithAudits)
    return unavailable("no majority of disks: on some, " + describe_own_drain(disks_), draining);
  // A read that only waited for a disk to catch up looks stuck until it ends, a moment later.
  if (pacer_ && pacer_->voting().is_stuck() && overdue >= kPatienceWithRivals)
    return unavailable("this host's reads of the table of hosts fail or hang on too many disks");
  if (overdue >= kLastLook && overdue < kAnswerWithin && disks_.slow().none()) {
    const DiskSet silent =
        missing | disks_.where([&](size_t d) { return disks_[d].longest_wait() > kShortSilence; });
    if (silent != missing && !disks_.is_majority(disks_.all() & ~silent))
      return unavailable("no majority of disks has answered in time", silent);
  }
  return std::nullopt;
}

// For a request that has run out of time with nothing known to be in its way.
AcquireResult Leases::reason_for_lateness(RequestId id) const {
  const AcquireRequest& asked = requests_.at(id).asked;
  const Lease& lease = leases_.at(asked.lease);
  if (std::optional<AcquireResult> reason = reason_not_to_vote(Duration::max())) return *reason;
  if (lease.awaits_wills_since != kNever) return unavailable(kNoWills);
  if (lease.turn != 0 && lease.turn != id)
    return explain({Kind::kQueued, member_->as_holder(0)}, asked);
  if (lease.ripens || lease.ripened > requests_.at(id).deadline) {
    const char* const why =
        ballots_->ripening().awaits_check_ins()
            ? " and has renewed late, so it cannot rule out that another has lost a claim: it "
              "grants nothing until each host has renewed, or for a fence time"
            : ", so each claim must ripen, and the wait ended first";
    return unavailable(fmt::format("this host lacks a disk{}", why),
                       disks_.in_use() & ~disks_.keeping_up());
  }
  if (pacer_ && pacer_->crowds().is_holding_back()) return unavailable(kOverloaded);
  if (const DiskSet slow = disks_.slow(); slow.any()) {
    return unavailable(fmt::format("no attempt ended in time, as this host waits for {}, which {} "
                                   "slow or overloaded",
                                   list_disks(slow), slow.count() == 1 ? "is" : "are"),
                       slow);
  }
  return unavailable("no attempt ended in time: this host or its disks are overloaded or stalled");
}

// Past its deadline, a request still waits for one attempt to end, until it has to give up.
std::optional<Leases::Refusal> Leases::final_refusal(RequestId id) const {
  const Request& request = requests_.at(id);
  const Time now = scheduler_.now();
  if (now < request.deadline || is_being_granted(id)) return std::nullopt;
  const Lease& lease = leases_.at(request.asked.lease);
  std::optional<Refusal> refusal = refusal_for(lease, id);
  // Each of the requests ahead of it may take seconds to end.
  if (!refusal && lease.turn != 0 && lease.turn != id && taker_of(lease) != id &&
      now > request.deadline + kPatienceWithAudits && !roster_->is_on_probation())
    return Refusal{{Kind::kQueued, member_->as_holder(0)}};
  if (!refusal || taker_of(lease) == id) return std::nullopt;
  Outcome& outcome = refusal->outcome;
  const bool waited = request.asked.wait > 0s;
  // A host that has just gone blind knows of no holder either, and its checks will soon pass.
  const bool is_brief = outcome.kind == Kind::kContended ||
                        (outcome.blind && (outcome.undrained & ~disks_.taking_writes()).none());
  const bool settled = is_brief && !waited ? now > request.deadline + kPatienceWithRivals
                                           : refusal->stands || waited;
  if (!settled) return std::nullopt;
  if (outcome.kind == Kind::kUndrained && outcome.undrained.any()) {
    outcome.undrained = ballots_->duties().still_undrained(outcome);
    if (outcome.undrained.none()) return std::nullopt;
  }
  return refusal;
}

// What last stood in the way, if that says anything to this request.
std::optional<Leases::Refusal> Leases::refusal_for(const Lease& lease, RequestId id) const {
  if (std::optional<Outcome> strays = own_strays(lease, id)) return Refusal{std::move(*strays)};
  if (lease.turn != 0 && need_of(id) != lease.turn_need) {
    if (const Outcome* drain = drain_awaited(lease, id))
      return Refusal{*drain, true, drain->names_a_holder() && !lease.parked.contains(id)};
  }
  if (!lease.refusal) return std::nullopt;
  const Outcome& last = lease.refusal->outcome;
  const AcquireRequest& asked = requests_.at(id).asked;
  const Refusal queued{{Kind::kQueued, member_->as_holder(0)}};
  // Until its own attempt ends, what stood in the way of others says nothing to a presenter.
  if (asked.presents != 0 && last.kind == Kind::kOffered) return std::nullopt;
  // A share that another presenter waits for keeps out no reader, who gets a turn of its own.
  const auto awaits_drain = [&](RequestId presenter) {
    const Outcome* awaited = drain_awaited(lease, presenter);
    return own_strays(lease, presenter) || (awaited != nullptr && awaited->awaits_drain());
  };
  const auto is_first = [&] {
    return (lease.waiting_writers.empty() || *lease.waiting_writers.begin() > id) &&
           std::ranges::none_of(lease.presenters, awaits_drain);
  };
  if (asked.shared && !requests_.at(id).obstacle && last.kind == Kind::kHeld && last.host.shared &&
      lease.turn_need.shared && lease.turn_need.presents != 0 &&
      asked.presents != lease.turn_need.presents && (asked.presents != 0 || is_first()))
    return std::nullopt;
  if (last.awaits_drain()) {
    // Another's drain is not this one's. It gets a turn of its own, unless presenters keep it.
    if (lease.turn == 0 || need_of(id) != lease.turn_need)
      return asked.presents == 0 && has_waiting_presenter(lease) ? std::optional(queued)
                                                                 : std::nullopt;
  } else if (asked.shared && asked.presents == 0 && last.host.shared) {
    if (asked.overtakes) return std::nullopt;
    // Other readers keep a reader out only by way of an earlier request that waits for them.
    return is_behind_a_waiter(lease, id) ? std::optional(queued) : std::nullopt;
  }
  return Refusal{last, lease.refusal->stands,
                 id > lease.refusal_covers && last.host.id != member_->id()};
}

bool Leases::has_waiting_presenter(const Lease& lease) const {
  return std::ranges::any_of(lease.presenters,
                             [this](RequestId id) { return requests_.at(id).asked.wait > 0s; });
}

bool Leases::is_behind_a_waiter(const Lease& lease, RequestId id) const {
  return (!lease.waiting_writers.empty() && *lease.waiting_writers.begin() < id) ||
         has_waiting_presenter(lease);
}

// The holder may have released before this request came.
Task<Outcome> Leases::refuse_afresh(AcquireRequest asked, Refusal old) {
  Bid bid(asked.lease, asked, image_disks_of(asked), 0);
  const HostId likely = old.may_be_old ? 0 : old.outcome.host.id;
  const Time end = end_of_last_step(scheduler_.now(), kPatienceWithRivals, *asked.gives_up_at);
  const auto holder =
      co_await with_deadline(scheduler_, end, contention_->confirmed_holder(bid, likely));
  if (holder && *holder) co_return **holder;
  if (old.may_be_old) co_return Outcome{Kind::kQueued, member_->as_holder(0)};
  co_return Outcome{.unconfirmed = !holder};
}

std::function<void(AcquireResult)> Leases::withdraw(RequestId id) {
  if (is_pending(id)) advance(id, Request::State::kRefused);
  return std::move(requests_.extract(id).mapped().done);
}

void Leases::refuse(Lease& lease, const Outcome& refusal) {
  lease.refusal = Refusal{refusal};
  const Time now = scheduler_.now();
  for (const RequestId id : lease.queue) {
    Request& request = requests_.at(id);
    if (now >= request.deadline || request.asked.presents != 0) request.changed.notify();
  }
}

}  // namespace tenure
