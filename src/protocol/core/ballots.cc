#include "protocol/core/ballots.h"

#include <algorithm>

#include "protocol/core/silent_readers.h"

namespace tenure {
namespace {

using Kind = Outcome::Kind;
using Stage = Bid::Stage;

// With more rivals left than this, one read of the table is quicker than waiting for each in turn.
constexpr size_t kFewSuspects = 48;
constexpr Duration kRollCallPatience = 3ms;
constexpr int kRollCallRoundTrips = 3;
// Places in queues must not use up the room for leases, but even a full host gets a few.
constexpr size_t kRoomForQueues = kMaxLeasesPerHost / 4;
constexpr size_t kLeastPlacesInLine = 64;
// Enough for a drain check on a healthy disk, so that a usual takeover needs only one ballot.
constexpr Duration kKeepsClaimFor = 2800ms;
// A storm slows the checks too. Until one has passed, a rival would only wait in the winner's
// stead.
constexpr Duration kKeepsClaimAtMost = 6s;
constexpr Duration kReviewClaimEvery = 200ms;
constexpr Duration kLookAtQueuesEvery = 50ms;

}  // namespace

Ballots::Ballots(Disks& disks, Roster& roster, Areas& areas, Handovers& handovers,
                 Membership& member)
    : disks_(disks),
      roster_(roster),
      areas_(areas),
      handovers_(handovers),
      member_(member),
      scheduler_(disks.scheduler()),
      rivals_(scheduler_, roster, areas, duties_, member.id()),
      offer_check_(disks, roster, areas, rivals_, handovers),
      rounds_(scheduler_, [this] { return write_then_read(); }) {}

Task<Outcome> Ballots::attempt(Bid& bid) {
  if (bid.stage <= Stage::kQueued) {
    // A claim that stuck on a minority could not win, and would hold up those who see it.
    // Nor could one that no read can follow.
    while (!disks_.is_majority(writable()) || !voting_.can_vote() ||
           (!bid.urgent && way_.must_withdraw()))
      co_await disks_.changed().wait(scheduler_.now() + kLookAtQueuesEvery);
    bid.writers.clear();
    bid.generation = bid.joins != 0 ? bid.joins : roster_.clock().next();
    if (!handovers_.enter(bid, Stage::kClaiming)) co_return Outcome{Kind::kFull};
    bid.stage = Stage::kClaiming;
    // A reader that joins others has no entry to write, but must still reach a majority.
    claims_written_by_ = member_.mirror().touch();
    const Time began = scheduler_.now();
    bid.read_at = co_await rounds_.next();
    bid.round = last_round_ = scheduler_.now() - began;
    last_round_ended_ = scheduler_.now();
    bid.has_read_table = true;
    if (auto obstacle = co_await list_suspects(bid)) {
      withdraw(bid);
      co_return *obstacle;
    }
    bid.reads_again = may_follow_a_writer(bid);
  } else if (bid.stage == Stage::kClaiming && bid.suspects.size() > kFewSuspects) {
    bid.read_at = co_await rounds_.next();
  }
  if (bid.stage == Stage::kClaiming) {
    // The claim may hold up a presenter, which gives way to no takeover, so nor must this.
    std::optional<Disks::Hurry> hurry;
    if (!rivals_.showing(bid, {EntryState::kOffered}).empty()) hurry.emplace(disks_);
    std::optional<Outcome> obstacle = co_await clear_suspects(bid);
    if (!obstacle && std::exchange(bid.reads_again, false)) {
      bid.read_at = co_await rounds_.next();
      obstacle = co_await list_suspects(bid);
      if (!obstacle) obstacle = co_await clear_suspects(bid);
    }
    if (!obstacle && bid.presents != 0) obstacle = co_await offer_check_.check(bid);
    // A presenter does not keep its claim while it waits, or the giver could not take the lease
    // back.
    if (!obstacle && bid.presents != 0) obstacle = duties_.undrained(bid);
    // Readers could otherwise overlap for ever, and starve a writer.
    if (!obstacle && bid.presents == 0 && bid.shared) {
      bid.line = co_await rivals_.line_ahead(bid);
      if (!bid.line.empty()) obstacle = bid.line.front();
    }
    if (obstacle) {
      if (outlasts(bid, *obstacle)) co_return *obstacle;
      withdraw(bid);
      if (hurry) member_.mirror().hurry();
      co_return *obstacle;
    }
    if (bid.joins == 0) co_await win(bid);
    bid.stage = Stage::kWon;
    bid.shown_as_won = false;
    bid.won_at = scheduler_.now();
    bid.keeps_claim_until = scheduler_.now() + kKeepsClaimFor;
  }
  if (roster_.disputes().any_since(bid.read_at)) {
    scheduler_.reached("ballots: began again after a dispute");
    withdraw(bid);
    co_return co_await attempt(bid);
  }
  if (reopen_for_hidden(bid)) co_return co_await attempt(bid);
  if (auto obstacle = bid.presents == 0 ? duties_.undrained(bid) : std::nullopt)
    co_return undrained(bid, std::move(*obstacle));
  co_return Outcome{Kind::kWon, member_.as_holder(bid.generation)};
}

// Call it after a read of the table. Returns a reader that is in the way, if any.
Task<std::optional<Outcome>> Ballots::list_suspects(Bid& bid) {
  if (auto silent = co_await find_silent_reader(disks_, roster_, areas_, rivals_, bid))
    co_return silent;
  // Whoever claims from now on will see our claim, so the suspects can only get fewer.
  bid.suspects = rivals_.suspects_of(bid);
  bid.hidden = roster_.hidden().ids();
  bid.blind_since = disks_.blind_since();
  co_return std::nullopt;
}

// A writer whose ballot is under way may yet pass a reader that dies after this one's read.
bool Ballots::may_follow_a_writer(const Bid& bid) const {
  if (!bid.shared || bid.drains().none()) return false;
  return std::ranges::any_of(roster_.filters().showing(bid.key, kExclusiveStates), [&](HostId id) {
    return roster_.in_use(id) || roster_.board().retired_at(id) > bid.read_at;
  });
}

// The disks on which neither a failed write nor another's takeover keeps this host from its record.
DiskSet Ballots::writable() const {
  const Range record{disks_.layout().record(member_.id())};
  return disks_.usable() & disks_.where([&](size_t d) {
    return (!disks_[d].has_stray_writes() || disks_[d].has_ended(record)) &&
           disks_[d].queue().backlog(Lane::kBallot) == 0us;
  });
}

// A winner whose drain is slow withdraws, as it must not keep out a bid that needs other disks.
Outcome Ballots::undrained(Bid& bid, Outcome undrained) {
  const Time now = scheduler_.now();
  // While the fleet gives way to the check, its losers would only crowd it out with new ballots.
  const bool is_early =
      now < bid.won_at + kKeepsClaimAtMost || (undrained.undrained & disks_.yielding()).any();
  if (!undrained.partly_drained && is_early)
    bid.keeps_claim_until = std::max(bid.keeps_claim_until, now + kReviewClaimEvery);
  if (now < bid.keeps_claim_until && (undrained.undrained & ~disks_.answering()).none()) {
    if (!std::exchange(bid.shown_as_won, true)) handovers_.enter(bid, Stage::kWon);
    return undrained;
  }
  scheduler_.reached("ballots: withdrew for a slow drain");
  bid.queues = false;
  if (handovers_.enter(bid, Stage::kAwaitingDrain)) {
    bid.stage = Stage::kAwaitingDrain;
  } else {
    withdraw(bid);
  }
  return undrained;
}

Task<std::optional<Outcome>> Ballots::foresee_drain(Bid& bid) {
  if (rivals_.showing(bid, {EntryState::kAwaitingDrain}).empty()) co_return std::nullopt;
  bid.writers.clear();
  bid.read_at = kLongAgo + 1us;
  for (const HostId id : rivals_.suspects_of(bid)) {
    if (std::optional<Outcome> rival = co_await clear(bid, id)) co_return rival;
  }
  std::optional<Outcome> undrained = duties_.undrained(bid);
  if (!undrained) co_return std::nullopt;
  leave_line(bid);
  co_return undrained;
}

void Ballots::leave_line(Bid& bid) {
  bid.queues = false;
  withdraw(bid);
}

// A hidden record may come to light, or its ID get a new holder. Only its filter then says whether
// the bid must wait for it, so it becomes a suspect.
bool Ballots::reopen_for_hidden(Bid& bid) {
  // So may one of which nothing told, and the bid then no longer drains for it.
  if (const Time blind = disks_.blind_since(); blind < std::exchange(bid.blind_since, blind))
    bid.suspects = rivals_.suspects_of(bid);
  std::erase_if(bid.hidden, [&](HostId id) {
    if (!roster_.hidden().contains(id)) bid.suspects.push_back(id);
    return !roster_.hidden().contains(id);
  });
  if (bid.suspects.empty()) return false;
  scheduler_.reached("ballots: a hidden record came to light");
  bid.stage = Stage::kClaiming;
  return true;
}

// One round serves every claim that this host has open.
Task<Time> Ballots::write_then_read() {
  Mirror& mirror = member_.mirror();
  const Mirror::Version version = claims_written_by_;
  for (;;) {
    co_await mirror.await_majority(version);
    std::optional<Disks::Hurry> hurry;
    if (way_.might_rest_on_a_minority()) hurry.emplace(disks_);
    Tasks watching;
    watching.spawn(way_.stand_aside_if_a_disk_falls_silent());
    watching.spawn(way_.stand_aside_while_a_disk_rests());
    co_await mirror.await_the_rest(version);
    // The read counts only if the claims were durable when it started, which this roll call shows.
    const RollCall call = mirror.roll_call(version);
    const Time read_at = co_await voting_.watch(
        prove_records(disks_, roster_, disks_.layout().table(), call.holders()));
    // The read may have waited minutes for the disks, and the roll call may be past answering.
    Duration patience = std::min(scheduler_.now() - read_at, kDrain) + kRollCallPatience;
    // Or it may have passed over a slow holder, which is asked only now.
    patience += kRollCallRoundTrips * call.slowest_unanswered();
    if (co_await call.hear_majority(scheduler_.now() + patience)) co_return read_at;
    scheduler_.reached("ballots: a roll call failed");
  }
}

Duration Ballots::round(const Bid& bid) const {
  return std::max(bid.round, last_round_ended_ > scheduler_.now() - 2s ? last_round_ : 0us);
}

// In a collision the host that asked first keeps its claim, and the others withdraw.
bool Ballots::outlasts(const Bid& bid, const Outcome& rival) const {
  return rival.kind == Kind::kContended && std::pair(bid.ticket, member_.id()) < rival.seniority();
}

// Stops at the first rival that the bid must yield to, so that a crowd is not read by all of it.
Task<std::optional<Outcome>> Ballots::clear_suspects(Bid& bid) {
  std::optional<Outcome> junior;
  rivals_.sort_suspects(bid, bid.suspects);
  for (size_t next = 0, seen = 0; next < bid.suspects.size(); ++seen) {
    const HostId id = bid.suspects[next];
    rivals_.read_ahead(std::span(bid.suspects).subspan(next), seen);
    const Epoch epoch = roster_.record(id).stamp.epoch;
    if (std::optional<Outcome> rival = co_await clear(bid, id)) {
      if (!outlasts(bid, *rival)) co_return rival;
      if (!junior) junior = std::move(rival);
      ++next;
      continue;
    }
    // If the ID changed hands meanwhile, its area no longer speaks for the old holder.
    if (roster_.record(id).stamp.epoch == epoch) bid.suspects.erase(bid.suspects.begin() + next);
  }
  co_return junior;
}

Task<std::optional<Outcome>> Ballots::clear(Bid& bid, HostId id) {
  // A dead host's last word is known only from a read that started after its verdict.
  for (Time read = bid.read_at - 1us;
       !roster_.in_use(id) && roster_.board().retired_at(id) > read;) {
    scheduler_.reached("ballots: read again after a verdict");
    read = co_await areas_.refresh(id);
  }
  if (!rivals_.is_suspect(bid, id)) co_return std::nullopt;
  if (roster_.in_use(id) && id == member_.id()) {
    // This host's record also matches its own claim, which says nothing of its predecessors.
    const Ledger& ledger = member_.ledger();
    if (rivals_.may_have_held(bid, member_.inherited())) {
      duties_.note_predecessors(
          bid, id, ledger.lists_bequests() ? ledger.bequeathed(bid.lease) : disks_.all());
    }
    co_return std::nullopt;
  }
  if (roster_.in_use(id)) {
    if (roster_.record(id).inherited) co_await duties_.note_predecessors(bid, id);
    co_return co_await rivals_.examine(bid, id);
  }
  bid.must_exceed = std::max(bid.must_exceed, roster_.record(id).highest);
  co_await duties_.note_dead(bid, id);
  co_await offer_check_.account_for_dead(bid, id);
  co_return std::nullopt;
}

void Ballots::stand_in_line(Bid& bid) {
  const Ledger& ledger = member_.ledger();
  if (ledger.size() >= kRoomForQueues && ledger.in_line() >= kLeastPlacesInLine) return;
  if (bid.stage < Stage::kQueued && voting_.can_vote() && handovers_.enter(bid, Stage::kQueued))
    bid.stage = Stage::kQueued;
}

void Ballots::withdraw(Bid& bid) {
  bid.stage = Stage::kIdle;
  if (bid.queues) stand_in_line(bid);
  if (bid.stage == Stage::kIdle && bid.joins == 0) handovers_.rest(bid.lease);
  bid.giver = 0;
  bid.found_offer = false;
  bid.may_be_taken = false;
}

// No rival can win while our entry stands, so a guess that was too low needs no second ballot.
Task<> Ballots::win(Bid& bid) {
  bid.must_exceed = std::max(bid.must_exceed, bid.presents);
  const bool too_low =
      bid.generation <= std::max({bid.must_exceed, roster_.floor(), member_.ledger().floor()});
  if (too_low) {
    scheduler_.reached("ballots: the guess was too low");
    roster_.clock().observe(std::max(bid.must_exceed, member_.ledger().floor()), scheduler_.now());
    bid.generation = roster_.clock().next();
  }
  bid.found_offer = bid.takes_offer();
  if (!too_low && !bid.found_offer) co_return;
  // A presenter that is never granted must leave the offer as it was: see Handovers::grant.
  handovers_.enter(bid, bid.takes_offer() ? Stage::kClaiming : Stage::kWon);
  const Mirror::Version version = member_.mirror().newest();
  co_await member_.mirror().await_durable(version);
  co_await member_.mirror().await_the_rest(version);
}

}  // namespace tenure
