#include "rival/ballots.h"

#include <algorithm>

namespace tenure::rival {
namespace {

using Kind = Vote::Kind;

constexpr Duration kHedgeBlindAfter = 3s;

}  // namespace

Ballots::Ballots(Disks& disks, Roster& roster, Areas& /*areas*/, Entries& entries,
                 Membership& member)
    : disks_(disks), roster_(roster), entries_(entries), member_(member) {}

Task<Outcome> Ballots::attempt(Bid& bid) {
  if (bid.stage == Bid::Stage::kWon) co_return await_drain(bid, *entries_.last(bid.lease));
  const bool retry = bid.generation != 0;
  bid.generation = roster_.clock().next();
  const std::shared_ptr<Round> round = entries_.begin({bid.lease, bid.generation, retry});
  co_await poll(round);
  if (has_majority(*round, Kind::kYes)) {
    bid.stage = Bid::Stage::kWon;
    co_return await_drain(bid, *round);
  }
  round->proposal.wanted = false;
  round->changed.notify();
  co_return explain(*round);
}

// Asks a bare majority, and another disk only if one is late or their votes are split.
Task<> Ballots::poll(std::shared_ptr<Round> round) {
  Scheduler& scheduler = disks_.scheduler();
  const Time began = scheduler.now();
  const std::vector<size_t> places = order(round->proposal.lease);
  size_t asked = 0;
  while (asked < disks_.majority()) entries_.ask(round, places[asked++]);
  for (Time hedge = began + kHedgeBlindAfter;;) {
    co_await round->changed.wait(hedge);
    if (has_majority(*round, Kind::kYes) || has_majority(*round, Kind::kTaken)) co_return;
    const DiskSet answered = round->where([](const Vote&) { return true; });
    const DiskSet refused = round->where([](const Vote& vote) { return vote.kind != Kind::kYes; });
    if (!disks_.is_majority(disks_.all() & ~refused)) co_return;
    const Time now = scheduler.now();
    if (now >= hedge || answered == round->asked) {
      if (asked == places.size() && refused.any()) co_return;
      if (asked < places.size()) entries_.ask(round, places[asked++]);
    }
    hedge = now + 2 * (now - began) + 4ms;
  }
}

// Rivals for a name start with the same disks, unless one of those is slow.
std::vector<size_t> Ballots::order(const std::string& lease) const {
  const BucketNo bucket = bucket_of(disks_.layout(), lease);
  std::vector<size_t> places;
  Duration least = Duration::max();
  for (size_t i = 0; i < disks_.size(); ++i) {
    places.push_back((bucket + i) % disks_.size());
    if (disks_[i].writable()) least = std::min(least, disks_[i].delay());
  }
  std::ranges::sort(places, {}, [&](size_t place) {
    const bool slow = !disks_[place].writable() || (disks_[place].delay() - 10ms) / 8 > least;
    return std::pair(slow, (bucket + place) % disks_.size());
  });
  return places;
}

bool Ballots::has_majority(const Round& round, Kind kind) const {
  return disks_.is_majority(round.where([kind](const Vote& vote) { return vote.kind == kind; }));
}

std::optional<std::pair<Vote, size_t>> Ballots::refusal(const Round& round) {
  for (const Kind kind : {Kind::kTaken, Kind::kBlocked}) {
    for (size_t place = 0; place < kMaxDisks; ++place) {
      const std::optional<Vote>& vote = round.votes[place];
      if (vote && vote->kind == kind) return std::pair(*vote, place);
    }
  }
  return std::nullopt;
}

Outcome Ballots::explain(const Round& round) const {
  if (has_majority(round, Kind::kFull)) return {Outcome::Kind::kFull};
  const auto refused = refusal(round);
  if (!refused) return {};
  const Slot& slot = refused->first.slot;
  const DiskSet agree = round.where([&](const Vote& vote) {
    return vote.kind == Kind::kTaken && vote.slot.writer.id == slot.writer.id &&
           vote.slot.generation == slot.generation;
  });
  return {disks_.is_majority(agree) ? Outcome::Kind::kHeld : Outcome::Kind::kContended,
          {slot.writer.id, slot.writer.epoch, roster_.record(slot.writer.id).host_name,
           slot.generation}};
}

Outcome Ballots::await_drain(const Bid& bid, const Round& round) const {
  for (const std::optional<Vote>& vote : round.votes) {
    if (!vote) continue;
    for (const Token& dead : vote->dead) {
      const DiskSet undrained = bid.image_disks & ~roster_.drained(dead.id);
      if (undrained.none()) continue;
      return {
          .kind = Outcome::Kind::kUndrained, .host = {dead.id, dead.epoch}, .undrained = undrained};
    }
  }
  return {Outcome::Kind::kWon, member_.as_holder(bid.generation)};
}

}  // namespace tenure::rival
