#include "protocol/leases/ballots.h"

#include <algorithm>

namespace tenure {
namespace {

using Kind = Outcome::Kind;
using Stage = Bid::Stage;

// With more suspects than this, one read of the table is cheaper than a read of each.
constexpr size_t kFewSuspects = 3;
constexpr Duration kRollCallPatience = 3ms;
constexpr std::array kSuspectStates{EntryState::kHeld, EntryState::kClaiming, EntryState::kSpent};

}  // namespace

Ballots::Ballots(Disks& disks, Roster& roster, Areas& areas, Handovers& handovers,
                 Membership& member)
    : disks_(disks),
      roster_(roster),
      areas_(areas),
      handovers_(handovers),
      member_(member),
      scheduler_(disks.scheduler()),
      rounds_(scheduler_, [this] { return write_then_read(); }) {}

Task<Outcome> Ballots::attempt(Bid& bid) {
  Time read_at;
  if (bid.stage == Stage::kIdle || bid.stage == Stage::kQueued) {
    bid.generation = roster_.clock().next();
    if (!handovers_.enter(bid, EntryState::kClaiming)) co_return Outcome{Kind::kFull};
    bid.stage = Stage::kClaiming;
    claims_written_by_ = member_.mirror().newest();
    read_at = co_await rounds_.next();
    // Whoever claims from now on will see our claim, so the suspects can only get fewer.
    bid.suspects = suspects_of(bid);
  } else if (bid.stage == Stage::kClaiming) {
    read_at = co_await read_again(bid.suspects);
  }
  if (bid.stage == Stage::kClaiming) {
    std::optional<Outcome> obstacle = co_await clear_suspects(bid, read_at);
    if (!obstacle) obstacle = weigh_offers(bid);
    if (obstacle) {
      if (!outlasts(bid, *obstacle)) withdraw(bid);
      co_return *obstacle;
    }
    co_await win(bid);
  }
  co_return await_drain(bid);
}

// One round serves every claim that this host has open.
Task<Time> Ballots::write_then_read() {
  Mirror& mirror = member_.mirror();
  const Mirror::Version version = claims_written_by_;
  for (;;) {
    co_await mirror.await_majority(version);
    // The read counts only if the claims were durable when it started, which this roll call shows.
    const RollCall call = mirror.roll_call(version);
    const Time read_at =
        co_await prove_records(disks_, roster_, disks_.layout().table(), call.holders());
    const Time now = scheduler_.now();
    if (co_await call.hear_majority(now + (now - read_at) + kRollCallPatience)) co_return read_at;
    scheduler_.reached("ballots: a roll call failed");
  }
}

Task<Time> Ballots::read_again(const std::vector<HostId>& ids) {
  if (ids.size() > kFewSuspects) co_return co_await rounds_.next();
  Time read_at = kNever;
  for (const HostId id : ids) read_at = std::min(read_at, co_await areas_.refresh(id));
  co_return read_at;
}

std::vector<HostId> Ballots::suspects_of(const Bid& bid) const {
  std::vector<HostId> ids;
  for (const EntryState state : kSuspectStates) {
    const std::vector<HostId> matches = roster_.filters().matches(bid.as(state));
    ids.insert(ids.end(), matches.begin(), matches.end());
  }
  sort_suspects(bid, ids);
  ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
  return ids;
}

bool Ballots::is_suspect(const Bid& bid, HostId id) const {
  return std::ranges::any_of(kSuspectStates, [&](EntryState state) {
    return roster_.filters().matches(id, bid.as(state));
  });
}

void Ballots::sort_suspects(const Bid& bid, std::vector<HostId>& ids) const {
  const Filter::Positions held = bid.as(EntryState::kHeld);
  std::ranges::sort(ids, {}, [&](HostId id) {
    return std::tuple(!roster_.filters().matches(id, held), scramble(bid.key.low + id));
  });
}

// In a collision the host that asked first keeps its claim, and the others withdraw.
bool Ballots::outlasts(const Bid& bid, const Outcome& rival) const {
  return rival.kind == Kind::kContended && std::pair(bid.ticket, member_.id()) < rival.seniority();
}

// Stops at the first rival that the bid must yield to, so that a crowd is not read by all of it.
Task<std::optional<Outcome>> Ballots::clear_suspects(Bid& bid, Time read_at) {
  std::optional<Outcome> junior;
  sort_suspects(bid, bid.suspects);
  for (size_t next = 0, seen = 0; next < bid.suspects.size(); ++seen) {
    const HostId id = bid.suspects[next];
    read_ahead(std::span(bid.suspects).subspan(next), seen);
    const Epoch epoch = roster_.record(id).stamp.epoch;
    std::optional<Outcome> rival = co_await clear(bid, id, read_at);
    if (rival && rival->kind != Kind::kOffered) {
      if (!outlasts(bid, *rival)) co_return rival;
      if (!junior) junior = std::move(rival);
      ++next;
      continue;
    }
    if (rival) bid.offers.push_back(std::move(*rival));
    // If the ID changed hands meanwhile, its area no longer speaks for the old holder.
    if (roster_.record(id).stamp.epoch == epoch) bid.suspects.erase(bid.suspects.begin() + next);
  }
  co_return junior;
}

// In waves that double: the more suspects have been passed, the more are likely to be needed.
void Ballots::read_ahead(std::span<const HostId> ids, size_t seen) {
  if (!std::has_single_bit(seen)) return;
  for (const HostId id : ids.first(std::min(ids.size(), 4 * seen))) {
    if (roster_.in_use(id) && id != member_.id()) areas_.prefetch(id);
  }
}

Task<std::optional<Outcome>> Ballots::clear(Bid& bid, HostId id, Time read_at) {
  // A dead host's last word is known only from a read that started after its verdict.
  for (Time read = read_at - 1us; !roster_.in_use(id) && roster_.board().retired_at(id) > read;) {
    scheduler_.reached("ballots: read again after a verdict");
    read = co_await areas_.refresh(id);
  }
  if (!is_suspect(bid, id)) co_return std::nullopt;
  if (!roster_.in_use(id) || roster_.record(id).inherited) bid.dead.push_back(id);
  if (roster_.in_use(id)) co_return co_await examine(bid, id);
  co_await account_for_dead(bid, id);
  co_return std::nullopt;
}

Task<> Ballots::account_for_dead(Bid& bid, HostId id) {
  bid.must_exceed = std::max(bid.must_exceed, roster_.record(id).highest);
  if (bid.presents == 0 || !roster_.filters().matches(id, bid.as(EntryState::kSpent))) co_return;
  scheduler_.reached("ballots: a dead host may have taken the offer");
  const std::shared_ptr<const Area> area = co_await areas_.read(id);
  const Entry* entry = area->find(bid.lease);
  if (entry != nullptr) bid.taken = std::max(bid.taken, entry->taken);
  if (!area->complete && area->as_of.epoch == roster_.record(id).stamp.epoch)
    bid.taken = bid.presents;
}

Task<std::optional<Outcome>> Ballots::examine(Bid& bid, HostId id) {
  if (id == member_.id()) co_return std::nullopt;
  const std::shared_ptr<const Area> area = co_await areas_.read(id);
  Outcome rival{.kind = Kind::kContended,
                .host = {id, area->as_of.epoch, roster_.record(id).host_name},
                .seen = area->as_of,
                .changes = area->changes};
  if (!area->complete || area->as_of.epoch != roster_.record(id).stamp.epoch) {
    scheduler_.reached("ballots: a suspect's area could not be read");
    co_return rival;
  }
  bid.must_exceed = std::max(bid.must_exceed, area->floor);
  const Entry* entry = area->find(bid.lease);
  if (entry == nullptr) co_return std::nullopt;
  if (entry->state != EntryState::kClaiming) bid.taken = std::max(bid.taken, entry->taken);
  if (entry->state == EntryState::kWaiting || entry->state == EntryState::kSpent)
    co_return std::nullopt;
  if (!area->up_to_date) co_return rival;
  if (entry->state == EntryState::kOffered) rival.kind = Kind::kOffered;
  if (entry->state == EntryState::kHeld) rival.kind = Kind::kHeld;
  rival.host.generation = entry->generation;
  rival.ticket = entry->ticket;
  if (rival.kind == Kind::kHeld && bid.presents != 0 && entry->generation > bid.presents)
    rival.kind = Kind::kOutdated;
  co_return rival;
}

// An offer stands in everybody's way until it is taken, except the one who presents its generation.
std::optional<Outcome> Ballots::weigh_offers(const Bid& bid) const {
  const Generation taken = std::max(bid.taken, handovers_.taken(bid.lease));
  const Generation own = handovers_.offer(bid.lease);
  bool on_offer = own == bid.presents;
  for (const Outcome& offer : bid.offers) {
    const Generation generation = offer.host.generation;
    on_offer |= generation == bid.presents;
    if (generation <= std::max(taken, bid.presents)) continue;
    return bid.presents == 0 ? offer : Outcome{Kind::kOutdated, offer.host};
  }
  if (bid.presents == 0) return std::nullopt;
  // A host whose record we cannot read may have taken it.
  if (!on_offer || taken >= bid.presents || roster_.highest_hidden() > bid.presents)
    return Outcome{Kind::kOutdated};
  return std::nullopt;
}

void Ballots::stand_in_line(Bid& bid) {
  // Places in queues must not use up the room for leases.
  if (bid.stage != Stage::kIdle || member_.ledger().size() >= kMaxLeasesPerHost / 4) return;
  if (handovers_.enter(bid, EntryState::kWaiting)) bid.stage = Stage::kQueued;
}

void Ballots::withdraw(Bid& bid) {
  bid.stage = Stage::kIdle;
  if (bid.queues) stand_in_line(bid);
  if (bid.stage == Stage::kIdle) handovers_.rest(bid.lease);
  bid.dead.clear();
  bid.offers.clear();
}

// Nobody else can win while our entry stands, so a guess that was too low needs no second ballot.
Task<> Ballots::win(Bid& bid) {
  if (bid.presents != 0) handovers_.note_taken(bid);
  const bool too_low =
      bid.generation <= std::max({bid.must_exceed, roster_.floor(), member_.ledger().floor()});
  if (too_low) {
    scheduler_.reached("ballots: the guess was too low");
    roster_.clock().observe(std::max(bid.must_exceed, member_.ledger().floor()), scheduler_.now());
    bid.generation = roster_.clock().next();
  }
  handovers_.enter(bid, EntryState::kHeld);
  if (too_low) co_await member_.mirror().await_durable(member_.mirror().newest());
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

}  // namespace tenure
