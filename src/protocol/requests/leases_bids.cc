// A request's turn: its bid looks, attempts and backs off, until it wins or must let another by.

#include "base/on_exit.h"
#include "protocol/lost/lost_leases.h"
#include "protocol/requests/leases.h"
#include "protocol/requests/refusal.h"

namespace tenure {

using Kind = Outcome::Kind;
using Stage = Bid::Stage;

// A spent entry goes in about 2 s, so even a request that does not wait tries this long.
constexpr Duration kPatienceWithRoom = 5s;
constexpr Duration kLookForRoomEvery = 100ms;

namespace {

constexpr Duration kLookAtWillsEvery = 500ms;

// Ends the turn of a winner that cannot grant, as its claim keeps out the hosts that can.
Task<> end_turn_if_held_up(Scheduler& scheduler, const wills::LostLeases& lost, Bid& bid,
                           Signal& changed) {
  do {
    co_await scheduler.sleep(kLookAtWillsEvery);
  } while (!lost.is_held_up(bid.lease));
  scheduler.reached("ballots: withdrew for want of the wills");
  bid.lacks_wills = true;
  changed.notify();
}

}  // namespace

// Returns once the request is granted, is gone or has lost its place.
Task<> Leases::pursue(const std::string& name, Lease& lease, RequestId id) {
  if (turn_away(lease, id)) co_return;
  Generation& ticket = requests_.at(id).ticket;
  if (ticket == 0) ticket = roster_->clock().next();
  Bid bid(name, requests_.at(id).asked, image_disks_of(id), ticket);
  lease.refusal.reset();
  lease.refusal_covers = requests_made_;
  lease.turn = id;
  lease.turn_need = need_of(id);
  advance(id, Request::State::kTrying);

  std::optional<Outcome> end;
  Tasks contender;
  if (!shut_) contender.spawn(contend(bid, lease, id, end));
  const auto stands_aside = [&] {
    return bid.stage == Stage::kClaiming && !bid.urgent && pacer_->right_of_way().must_withdraw();
  };
  const auto is_misplaced = [&] {
    return disks_.step().places.any() && is_pending(id) &&
           (bid.image_disks != image_disks_of(id) || !check_image_disks(requests_.at(id).asked));
  };
  co_await lease.changed.until([&] {
    return end || stands_aside() || bid.lacks_wills || next_in_line(name, lease) != id ||
           !lease.when_written.empty() || is_misplaced() ||
           (pacer_->voting().is_sidelined() && bid.stage >= Stage::kQueued);
  });
  contender.cancel();
  if (!end && stands_aside() && lease.when_written.empty()) {
    scheduler_.reached("ballots: stood aside");
    rest(name, lease);
    member_->mirror().push();
  }

  lease.turn = 0;
  if (lease.refusal) lease.refusal->stands = false;
  if (!is_pending(id)) co_return;
  advance(id, lease.parked.contains(id) ? Request::State::kParked : Request::State::kQueued);
  if (!end && bid.has_paused) end = Outcome{Kind::kQueued, member_->as_holder(0)};
  if (end) conclude(bid, lease, id, *end);
}

// Answers a request that needs no ballot to be refused. Returns whether it did.
bool Leases::turn_away(const Lease& lease, RequestId id) {
  const AcquireRequest& asked = requests_.at(id).asked;
  const std::string& name = asked.lease;
  if (const Result<> placed = check_image_disks(asked); !placed) {
    withdraw(id)(refused(placed.error()));
    return true;
  }
  // A lease is never shared and on offer to a writer at once.
  const bool is_outdated =
      lease.state == (asked.shared ? LeaseState::kOffered : LeaseState::kShared);
  const Outcome outdated =
      asked.overtakes && is_outdated ? own_obstacle(name, lease) : Outcome{Kind::kOutdated};
  const bool is_anothers =
      asked.presents != 0 && !asked.takes_back &&
      ((asked.presents == offered(name) && !may_take(asked.user, handovers_->offer(name).user)) ||
       (asked.shared && asked.presents == shares_->generation(name) &&
        !shares_->may_hope_to_present(name, asked.user)));
  if (!is_outdated && !is_anothers) return false;
  AcquireResult result = explain(is_outdated ? outdated : Outcome{Kind::kForbidden}, asked);
  withdraw(id)(std::move(result));
  return true;
}

Task<> Leases::contend(Bid& bid, Lease& lease, RequestId id, std::optional<Outcome>& end) {
  while (!cordoned_.has_value()) co_await cordon_changed_.wait();
  // The share that a reader came to join may have ended since.
  if (is_pending(id) && !check_cordon_for(requests_.at(id).asked) && end_if_due(id)) co_return;
  bid.joins = shares_->generation(bid.lease);
  if (bid.joins != 0) bid.drained = bid.shared_disks = shares_->image_disks(bid.lease).all;
  Time full_since = kNever;
  const bool only_if_lost = is_pending(id) && requests_.at(id).asked.if_lost != 0;
  const bool rescues = only_if_lost && requests_.at(id).asked.if_lost != kAnyGeneration;
  // The last turn ended as it waited for the wills, and so would this one.
  if (lease.awaits_wills_since != kNever && bid.presents == 0 && !bid.shared &&
      lost_->is_held_up(bid.lease))
    co_await lost_->await_wills(bid.lease);
  if (!only_if_lost) lease.awaits_wills_since = kNever;
  if (lost_ && only_if_lost && !co_await ask_wills(id, bid)) co_return;
  Manner manner{.takes_over = rescues && scheduler_.defends("rescues-are-takeovers")};
  if (is_pending(id)) manner.wait_ends = requests_.at(id).deadline;
  for (;;) {
    const Outcome outcome = co_await attempt(bid, lease, id, manner);
    if (outcome.kind == Kind::kUnripe) {
      co_await let_ripen(bid, lease);
      continue;
    }
    if (outcome.kind == Kind::kFull && is_pending(id)) {
      full_since = std::min(full_since, scheduler_.now());
      if (co_await make_room(std::max(requests_.at(id).deadline, full_since + kPatienceWithRoom)))
        continue;
    }
    if (outcome.kind == Kind::kWon || outcome.kind == Kind::kFull ||
        outcome.kind == Kind::kOutdated || outcome.kind == Kind::kForbidden) {
      end = outcome;
      co_return lease.changed.notify();
    }
    // A rescuer that has lost a race must not wait for the guest to stop.
    if (lost_ && only_if_lost && bid.waits && outcome.kind == Kind::kHeld && !outcome.host.shared &&
        scheduler_.defends("outrun-rescue-ends-at-once") && !co_await ask_wills(id, bid))
      co_return;
    note_obstacle(bid, lease, id, outcome);
    co_await contention_->back_off(bid, manner, outcome);
    if (lease.refusal) lease.refusal->stands = false;
    if (is_pending(id)) advance(id, Request::State::kTrying);
  }
}

Task<Outcome> Leases::attempt(Bid& bid, Lease& lease, RequestId id, Manner& manner) {
  std::optional<Outcome> rival = co_await contention_->look(bid, manner);
  if (bid.stage <= Stage::kQueued) lease.claim_covers = requests_made_;
  bid.urgent = !rival && (bid.presents != 0 || manner.takes_over);
  if (bid.urgent && !manner.hurry) manner.hurry = std::make_unique<Disks::Hurry>(disks_);
  std::optional<RightOfWay::Takeover> takeover;
  if (!rival && manner.takes_over) takeover.emplace(pacer_->right_of_way());
  if (takeover && lost_) lost_->read_ahead(bid.lease);
  Outcome outcome = rival ? std::move(*rival) : co_await run_ballot(bid, id);
  if (outcome.kind == Kind::kWon && is_pending(id) && requests_.at(id).asked.on_winning &&
      !bid.offer_is_clean) {
    takeover.reset();  // The caller's other ballots would wait for it.
    co_await pause(bid, id);
  }
  if (outcome.kind == Kind::kWon && lost_) {
    Tasks lapsing;
    if (takeover) lapsing.spawn(pacer_->right_of_way().let_lapse(takeover));
    lapsing.spawn(end_turn_if_held_up(scheduler_, *lost_, bid, lease.changed));
    if (!co_await ask_wills(id, bid)) outcome.kind = Kind::kOutdated;
  }
  if (bid.stage != Stage::kWon && lost_) lost_->note_end_of_claim(bid.lease);
  if (outcome.awaits_drain() && lost_) prepare_wills(id, bid, outcome.undrained);
  takeover.reset();
  if (manner.hurry && bid.stage != Stage::kClaiming) {
    if (bid.stage != Stage::kWon) member_->mirror().hurry();
    manner.hurry.reset();
  }
  outcome.unconfirmed = contention_->may_be_outdated(bid, manner, outcome);
  co_return outcome;
}

// A claim that is urgent, or already open, has others waiting for it.
Task<Outcome> Leases::run_ballot(Bid& bid, RequestId id) {
  if (bid.urgent || bid.stage >= Stage::kClaiming || !is_pending(id)) return ballots_->attempt(bid);
  return claim_limit_.run(*requests_.at(id).asked.gives_up_at, ballots_->attempt(bid));
}

// What last stood in the way has gone, and naming it would be a false answer. So even a request
// whose wait ends meanwhile sees its attempt through.
Task<> Leases::let_ripen(Bid& bid, Lease& lease) {
  if (scheduler_.defends("a-ripening-claim-ends-the-refusal")) lease.refusal.reset();
  lease.ripens = true;
  const OnExit ended([&] {
    lease.ripens = false;
    lease.ripened = scheduler_.now();
  });
  co_await ballots_->ripening().await_due(bid);
}

// A presenter's offer stays open meanwhile. One that is clean is taken with no pause.
Task<> Leases::pause(Bid& bid, RequestId id) {
  bid.has_paused = true;
  const auto on_winning = requests_.at(id).asked.on_winning;
  co_await await_callback<bool>(scheduler_,
                                [&](auto go_on) { on_winning(std::bind_front(go_on, true)); });
  co_await ballots_->renew_generation(bid);
}

// Entries that stand for no grant must not keep one out. Places in line are given up, and spent
// entries are waited for. Returns whether another attempt may find room.
Task<bool> Leases::make_room(Time deadline) {
  if (scheduler_.now() >= deadline || !scheduler_.defends("only-grants-fill-a-host"))
    co_return false;
  const Ledger& ledger = member_->ledger();
  if (ledger.in_line() > 0 && pacer_->keep_out_of_lines()) {
    for (auto& [name, lease] : leases_) {
      const Entry* const entry = ledger.find(name);
      if (entry != nullptr && entry->is_in_line()) await_write(lease, [] {});
    }
  }
  if (ledger.in_line() + ledger.spent_room() == 0) co_return false;
  co_await scheduler_.sleep(kLookForRoomEvery);
  co_return true;
}

void Leases::note_obstacle(const Bid& bid, Lease& lease, RequestId id, const Outcome& obstacle) {
  refuse(lease, obstacle);
  lease.changed.notify();
  if (!is_pending(id)) return;
  Request& request = requests_.at(id);
  request.obstacle = obstacle;
  const bool awaits_drain =
      obstacle.awaits_drain() && scheduler_.defends("waiter-lets-its-own-host-by");
  const bool yields = (awaits_drain || request.is_early()) && bid.stage != Stage::kWon;
  advance(id, yields ? Request::State::kYielding : Request::State::kBackingOff);
}

void Leases::conclude(Bid& bid, Lease& lease, RequestId id, const Outcome& end) {
  const AcquireRequest asked = requests_.at(id).asked;
  if (end.kind != Kind::kWon) return withdraw(id)(explain(end, asked));
  if (shut_ || !member_->live())
    return withdraw(id)(unavailable(shut_.value_or("this host's ID has expired")));
  if (!lost_ && asked.if_lost != 0) return withdraw(id)(refused(std::string(kNoRoomForWills)));
  if (!ballots_->may_grant(bid) ||
      !scheduler_.check(!lease.is_held(), "a lease is granted only while nobody here holds it"))
    return withdraw(id)(unavailable("tenured has a bug, which its log describes"));
  if (const Result<> within = check_queues_for(asked); !within)
    return withdraw(id)(refused(within.error()));
  const bool is_its_giver = asked.takes_back || asked.pid == handovers_->offer(asked.lease).pid;
  lease.took_back = is_its_giver ? asked.presents : 0;
  handovers_->grant(bid);
  asked.shared ? grant_share(lease, id, bid) : hold(lease, id, bid);
}

}  // namespace tenure
