#include "protocol/leases/ballots.h"

#include <algorithm>

namespace tenure {
namespace {

using Kind = Outcome::Kind;
using Stage = Bid::Stage;

// With more suspects than this, one read of the table is cheaper than a read of each.
constexpr size_t kFewSuspects = 3;

}  // namespace

Ballots::Ballots(Disks& disks, Roster& roster, Areas& areas, Membership& member)
    : disks_(disks),
      roster_(roster),
      areas_(areas),
      member_(member),
      scheduler_(disks.scheduler()),
      rounds_(scheduler_, [this] { return write_then_read(); }) {}

Task<Outcome> Ballots::attempt(Bid& bid) {
  Time read_at;
  if (bid.stage == Stage::kIdle || bid.stage == Stage::kQueued) {
    bid.generation = roster_.clock().next();
    if (!member_.ledger().put(bid.entry(EntryState::kClaiming))) co_return Outcome{Kind::kFull};
    bid.stage = Stage::kClaiming;
    claims_written_by_ = member_.mirror().touch();
    read_at = co_await rounds_.next();
    // Whoever claims from now on will see our claim, so the suspects can only get fewer.
    bid.suspects = suspects_of(bid);
  } else if (bid.stage == Stage::kClaiming) {
    read_at = co_await read_again(bid.suspects);
  }
  if (bid.stage == Stage::kClaiming) {
    if (const std::optional<Outcome> rival = co_await clear_suspects(bid, read_at)) {
      const HostId id = rival->host.id;
      if (rival->kind == Kind::kHeld || bid.priority(id) < bid.priority(member_.id()))
        withdraw(bid);
      co_return *rival;
    }
    co_await win(bid);
  }
  co_return await_drain(bid);
}

// One round serves every claim that this host has open.
Task<Time> Ballots::write_then_read() {
  Mirror& mirror = member_.mirror();
  const Mirror::Version version = claims_written_by_;
  co_await mirror.await_majority(version);
  const RollCall call = mirror.roll_call(version);
  const Time read_at =
      co_await prove_records(disks_, roster_, disks_.layout().table(), call.holders());
  co_await mirror.confirm(version, call);
  co_return read_at;
}

Task<Time> Ballots::read_again(const std::vector<HostId>& ids) {
  if (ids.size() > kFewSuspects) co_return co_await rounds_.next();
  Time read_at = kNever;
  for (const HostId id : ids) read_at = std::min(read_at, co_await areas_.refresh(id));
  co_return read_at;
}

std::vector<HostId> Ballots::suspects_of(const Bid& bid) const {
  std::vector<HostId> ids;
  for (const EntryState state : {EntryState::kHeld, EntryState::kClaiming}) {
    const std::vector<HostId> matches = roster_.filters().matches(bid.as(state));
    ids.insert(ids.end(), matches.begin(), matches.end());
  }
  sort_suspects(bid, ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

bool Ballots::is_suspect(const Bid& bid, HostId id) const {
  return roster_.filters().matches(id, bid.as(EntryState::kHeld)) ||
         roster_.filters().matches(id, bid.as(EntryState::kClaiming));
}

void Ballots::sort_suspects(const Bid& bid, std::vector<HostId>& ids) const {
  const Filter::Positions held = bid.as(EntryState::kHeld);
  std::ranges::sort(ids, {}, [&](HostId id) {
    return std::tuple(!roster_.filters().matches(id, held), bid.priority(id), id);
  });
}

// Returns the first rival that stands in the way, so that a crowd costs no more reads than one.
Task<std::optional<Outcome>> Ballots::clear_suspects(Bid& bid, Time read_at) {
  if (bid.suspects.empty()) co_return std::nullopt;
  sort_suspects(bid, bid.suspects);
  for (size_t cleared = 0; !bid.suspects.empty(); ++cleared) {
    const HostId id = bid.suspects.front();
    // Read ahead in waves that double: a false match is likely to be followed by more.
    for (size_t i = 1; std::has_single_bit(cleared) && i <= 2 * cleared && i < bid.suspects.size();
         ++i) {
      if (roster_.in_use(bid.suspects[i])) areas_.prefetch(bid.suspects[i]);
    }
    // A dead host's last word is known only from a read that started after its verdict.
    while (!roster_.in_use(id) && roster_.board().retired_at(id) >= read_at) {
      scheduler_.reached("ballots: read again after a verdict");
      const Time started = co_await areas_.refresh(id);
      if (roster_.board().retired_at(id) <= started) break;
    }
    const Epoch epoch = roster_.record(id).stamp.epoch;
    if (is_suspect(bid, id)) {
      const bool dead = !roster_.in_use(id);
      if (dead || roster_.record(id).inherited) bid.dead.push_back(id);
      if (dead) {
        bid.must_exceed = std::max(bid.must_exceed, roster_.record(id).highest);
      } else if (const std::optional<Outcome> rival = co_await examine(bid, id)) {
        co_return rival;
      }
    }
    // If the ID changed hands meanwhile, its area no longer speaks for the old holder.
    if (roster_.record(id).stamp.epoch == epoch) std::erase(bid.suspects, id);
  }
  co_return std::nullopt;
}

Task<std::optional<Outcome>> Ballots::examine(Bid& bid, HostId id) {
  if (id == member_.id()) co_return std::nullopt;
  const std::shared_ptr<const Area> area = co_await areas_.read(id);
  Outcome rival{
      Kind::kContended, {id, area->as_of.epoch, roster_.record(id).host_name}, area->as_of};
  if (!area->complete || area->as_of.epoch != roster_.record(id).stamp.epoch) {
    scheduler_.reached("ballots: a suspect's area could not be read");
    co_return rival;
  }
  const Entry* entry = area->find(bid.lease);
  if (entry == nullptr || entry->state == EntryState::kWaiting) {
    bid.must_exceed = std::max(bid.must_exceed, area->floor);
    co_return std::nullopt;
  }
  if (!area->up_to_date) co_return rival;
  if (entry->state == EntryState::kHeld) rival.kind = Kind::kHeld;
  rival.host.generation = entry->generation;
  rival.ticket = entry->ticket;
  co_return rival;
}

void Ballots::withdraw(Bid& bid) {
  member_.ledger().drop(bid.lease);
  member_.mirror().touch();
  bid.stage = Stage::kIdle;
  bid.dead.clear();
}

// Nobody else can win while our entry stands, so a guess that was too low needs no second ballot.
Task<> Ballots::win(Bid& bid) {
  const bool too_low =
      bid.generation <= std::max({bid.must_exceed, roster_.floor(), member_.ledger().floor()});
  if (too_low) {
    scheduler_.reached("ballots: the guess was too low");
    roster_.clock().observe(std::max(bid.must_exceed, member_.ledger().floor()), scheduler_.now());
    bid.generation = roster_.clock().next();
  }
  member_.ledger().put(bid.entry(EntryState::kHeld));
  Mirror& mirror = member_.mirror();
  const Mirror::Version version = mirror.touch();
  if (too_low) {
    co_await mirror.await_majority(version);
    co_await mirror.confirm(version, mirror.roll_call(version));
  }
  bid.stage = Stage::kWon;
}

Outcome Ballots::await_drain(const Bid& bid) {
  for (const HostId id : bid.dead) {
    const DiskSet undrained = bid.image_disks & ~roster_.drained(id);
    if (undrained.none()) continue;
    scheduler_.reached(roster_.in_use(id) ? "ballots: waits for an inherited drain"
                                          : "ballots: waits for a drain");
    const Record& record = roster_.record(id);
    const std::string name = roster_.in_use(id) ? "" : record.host_name;
    return {.kind = Kind::kUndrained,
            .host = {id, roster_.board()[id].retired, name},
            .undrained = undrained};
  }
  if (const DiskSet undrained = roster_.drain_for_hidden(bid.image_disks); undrained.any()) {
    scheduler_.reached("ballots: waits for a hidden host's drain");
    return {.kind = Kind::kUndrained, .undrained = undrained};
  }
  return {Kind::kWon, member_.as_holder(bid.generation)};
}

Task<> Ballots::close(const std::string& lease) {
  if (member_.ledger().drop(lease))
    co_await member_.mirror().await_majority(member_.mirror().touch());
}

}  // namespace tenure
