#include "protocol/policy/ballot_pacer.h"

#include <algorithm>

#include "protocol/trust/laggards.h"

namespace tenure {
namespace {

constexpr size_t kFewSuspects = 48;
constexpr Duration kOutOfLinesFor = 1s;
// Enough for a drain check on a healthy disk, so that a usual takeover needs only one ballot.
constexpr Duration kKeepsClaimFor = 2800ms;
// A storm slows the checks too. Until one has passed, a rival would only wait in the winner's
// stead.
constexpr Duration kKeepsClaimAtMost = 6s;
constexpr Duration kReviewClaimEvery = 200ms;
constexpr Duration kLookAtQueuesEvery = 50ms;
constexpr Duration kSlowerThanLeave = 250ms;
constexpr Duration kRoundIsRecentFor = 2s;
constexpr Duration kPresenterLingersFor = 20ms;

}  // namespace

Task<> BallotPacer::await_turn_to_claim(const Bid& bid) {
  const Time asked = scheduler_.now();
  co_await await_disks(bid);
  if (!bid.urgent && co_await crowds_.await_room(asked)) co_await await_disks(bid);
}

// Write no claim while this host cannot write to a majority, or read one. It could not win, and
// would hold up those who see it.
Task<> BallotPacer::await_disks(const Bid& bid) {
  const auto can_write = [this] {
    return disks_.is_majority(writable()) || !scheduler_.defends("claim-needs-a-writable-majority");
  };
  // A claim would take as long to ripen, or to reach a slow disk, and its ballots would load the
  // rest.
  const auto awaits_leave = [&] {
    const DiskSet slow =
        disks_.where([&](size_t d) { return disks_[d].delay() > kSlowerThanLeave; });
    const DiskSet sick = slow | ~(disks_.keeping_up() & disks_.taking_writes());
    return !bid.urgent && !bid.is_for_a_repair && (disks_.soon_passed_over() & sick).any() &&
           scheduler_.defends("a-claim-awaits-ripe-leave");
  };
  while (!can_write() || !voting_.can_vote() || awaits_leave() ||
         must_outlast_leave(disks_, roster_, began_, member_.resumed()) ||
         roster_.is_on_probation() || (!bid.urgent && way_.must_withdraw()))
    co_await disks_.changed().wait(scheduler_.now() + kLookAtQueuesEvery);
}

// The disks on which neither a failed write nor another's takeover keeps this host from its record.
DiskSet BallotPacer::writable() const {
  const Range record{disks_.layout().record(member_.id())};
  return disks_.usable() & disks_.where([&](size_t d) {
    return (!disks_[d].has_stray_writes() || disks_[d].has_ended(record)) &&
           disks_[d].queue().backlog(Lane::kBallot) == 0us;
  });
}

// Readers yield only to a writer that is in line. A claim that needs the room takes it back.
bool BallotPacer::may_stand_in_line() const {
  return voting_.can_vote() && !roster_.is_on_probation() &&
         scheduler_.now() >= out_of_lines_until_;
}

bool BallotPacer::keep_out_of_lines() {
  const Time now = scheduler_.now();
  if (now < out_of_lines_until_) return false;
  out_of_lines_until_ = now + kOutOfLinesFor;
  return true;
}

Task<Sight> BallotPacer::run_first_round(Bid& bid, Task<Sight> round) {
  const Time began = scheduler_.now();
  Sight sight = co_await round;
  bid.round = last_round_ = scheduler_.now() - began;
  last_round_ended_ = scheduler_.now();
  co_return sight;
}

Duration BallotPacer::round(const Bid& bid) const {
  const bool is_recent = last_round_ended_ > scheduler_.now() - kRoundIsRecentFor;
  return std::max(bid.round, is_recent ? last_round_ : 0us);
}

// The claims are on a majority by now, so a round that stands still holds up their rivals.
Task<Sights> BallotPacer::run_roll_call(Task<Sights> call_and_read) {
  std::optional<Disks::Hurry> hurry;
  if (way_.might_rest_on_a_minority() && scheduler_.defends("claim-rests-on-no-minority"))
    hurry.emplace(disks_);
  Tasks watching;
  watching.spawn(way_.stand_aside_if_a_disk_falls_silent());
  if (scheduler_.defends("claim-stands-aside-for-one-resting-disk"))
    watching.spawn(way_.stand_aside_while_a_disk_rests());
  co_return co_await call_and_read;
}

bool BallotPacer::reads_table_again(const Bid& bid) const {
  return bid.suspects.size() > kFewSuspects;
}

// In a collision the host that asked first keeps its claim, and the others withdraw.
bool BallotPacer::outlasts(const Bid& bid, const Outcome& rival) const {
  const bool asked_first = std::pair(bid.ticket, member_.id()) < rival.seniority();
  return rival.kind == Outcome::Kind::kContended &&
         (asked_first || !scheduler_.defends("ballot-breaks-ties"));
}

// A presenter may be just ahead of its giver's offer, or meet a claimant that the giver is about to
// turn away. Its guest is paused, and a second ballot would take longer than either.
bool BallotPacer::looks_again_at(const Bid& bid, const Outcome& rival) const {
  const bool is_giver = rival.kind == Outcome::Kind::kHeld && rival.state == EntryState::kHeld &&
                        rival.host.generation == bid.presents;
  return bid.takes_offer() && (is_giver || rival.kind == Outcome::Kind::kContended) &&
         scheduler_.now() < bid.sight.read_at + kPresenterLingersFor &&
         disks_.is_everything(disks_.trusted()) && scheduler_.defends("presenter-lingers");
}

// A winner whose drain is slow withdraws, as it must not keep out a bid that needs other disks.
bool BallotPacer::keeps_claim_for(Bid& bid, const Outcome& undrained) const {
  if (!scheduler_.defends("waiter-withdraws-for-a-slow-drain")) {
    bid.keeps_claim_until = kNever;
    return true;
  }
  const Time now = scheduler_.now();
  const bool may_be_a_storm =
      now < bid.won_at + kKeepsClaimAtMost && scheduler_.defends("winner-outwaits-a-storms-drain");
  // While the fleet gives way to the check, its losers would only crowd it out with new ballots.
  const bool is_early = may_be_a_storm || (undrained.undrained & disks_.yielding()).any();
  bid.keeps_claim_until = std::max(bid.keeps_claim_until, bid.won_at + kKeepsClaimFor);
  if (!undrained.partly_drained && is_early)
    bid.keeps_claim_until = std::max(bid.keeps_claim_until, now + kReviewClaimEvery);
  return now < bid.keeps_claim_until && (undrained.undrained & ~disks_.answering()).none();
}

}  // namespace tenure
