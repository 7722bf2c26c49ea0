#include "protocol/leases/ballots.h"

#include <algorithm>

namespace tenure {
namespace {

using Kind = Outcome::Kind;
using Stage = Bid::Stage;

// With more rivals left than this, one read of the table is quicker than waiting for each in turn.
constexpr size_t kFewSuspects = 48;
constexpr Duration kRollCallPatience = 3ms;
constexpr std::array kSuspectStates{EntryState::kHeld, EntryState::kClaiming, EntryState::kSpent};

// An older area may be a predecessor's, and a newer one may have dropped a `taken` on the strength
// of something that only its record tells.
bool matches_its_record(const Area& area) {
  return area.complete && area.up_to_date && area.newest == area.as_of;
}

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
  if (bid.stage == Stage::kIdle || bid.stage == Stage::kQueued) {
    bid.generation = roster_.clock().next();
    if (!handovers_.enter(bid, EntryState::kClaiming)) co_return Outcome{Kind::kFull};
    bid.stage = Stage::kClaiming;
    claims_written_by_ = member_.mirror().newest();
    bid.read_at = co_await rounds_.next();
    // Whoever claims from now on will see our claim, so the suspects can only get fewer.
    bid.suspects = suspects_of(bid);
  } else if (bid.stage == Stage::kClaiming && bid.suspects.size() > kFewSuspects) {
    bid.read_at = co_await rounds_.next();
  }
  if (bid.stage == Stage::kClaiming) {
    std::optional<Outcome> obstacle = co_await clear_suspects(bid);
    if (!obstacle && bid.presents != 0) obstacle = co_await check_offer(bid);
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
    // The read may have waited minutes for the disks, and the roll call may be past answering.
    const Duration patience = std::min(scheduler_.now() - read_at, kDrain) + kRollCallPatience;
    if (co_await call.hear_majority(scheduler_.now() + patience)) co_return read_at;
    scheduler_.reached("ballots: a roll call failed");
  }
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
  const auto likely_holds = [&](HostId id) {
    return roster_.filters().matches(id, held) &&
           roster_.record(id).filter.false_match_rate() * roster_.size() < 1;
  };
  std::ranges::sort(ids, {},
                    [&](HostId id) { return std::pair(!likely_holds(id), areas_.order(id)); });
}

// In a collision the host that asked first keeps its claim, and the others withdraw.
bool Ballots::outlasts(const Bid& bid, const Outcome& rival) const {
  return rival.kind == Kind::kContended && std::pair(bid.ticket, member_.id()) < rival.seniority();
}

// Stops at the first rival that the bid must yield to, so that a crowd is not read by all of it.
Task<std::optional<Outcome>> Ballots::clear_suspects(Bid& bid) {
  std::optional<Outcome> junior;
  sort_suspects(bid, bid.suspects);
  for (size_t next = 0, seen = 0; next < bid.suspects.size(); ++seen) {
    const HostId id = bid.suspects[next];
    read_ahead(std::span(bid.suspects).subspan(next), seen);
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

// In waves that double: the more suspects have been passed, the more are likely to be needed.
void Ballots::read_ahead(std::span<const HostId> ids, size_t seen) {
  if (!std::has_single_bit(seen)) return;
  for (const HostId id : ids.first(std::min(ids.size(), 4 * seen))) {
    if (roster_.in_use(id) && id != member_.id()) areas_.prefetch(id);
  }
}

Task<std::optional<Outcome>> Ballots::clear(Bid& bid, HostId id) {
  // A dead host's last word is known only from a read that started after its verdict.
  for (Time read = bid.read_at - 1us;
       !roster_.in_use(id) && roster_.board().retired_at(id) > read;) {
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
  const Generation highest = roster_.record(id).highest;
  bid.must_exceed = std::max(bid.must_exceed, highest);
  if (!may_have_taken(bid, id) || highest <= bid.presents) co_return;
  scheduler_.reached("ballots: a dead host may have taken the offer");
  const std::shared_ptr<const Area> area = co_await areas_.read(id);
  const Entry* entry = area->find(bid.lease);
  if (entry != nullptr) bid.taken = std::max(bid.taken, entry->taken);
  // Its last write may be torn, but a win would be in an earlier one that we can see. Only before
  // its
  // first renewal can what it inherited be in a predecessor's sectors, which we do not decode.
  const bool own_sectors = area->same_epoch || (roster_.record(id).renewal > 0 &&
                                                area->newest.epoch == area->as_of.epoch);
  if (!area->fully_seen || !own_sectors) bid.taken = bid.presents;
}

bool Ballots::may_have_taken(const Bid& bid, HostId id) const {
  return bid.presents != 0 && roster_.filters().matches(id, bid.as(EntryState::kSpent));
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
  const Generation taken = entry != nullptr ? entry->taken : 0;
  if (taken == 0 && may_have_taken(bid, id) && !matches_its_record(*area)) co_return rival;
  if (entry == nullptr) co_return std::nullopt;
  if (entry->state != EntryState::kClaiming) bid.taken = std::max(bid.taken, taken);
  if (entry->state == EntryState::kWaiting || entry->state == EntryState::kSpent)
    co_return std::nullopt;
  if (!area->up_to_date) co_return rival;
  if (entry->state == EntryState::kOffered) rival.kind = Kind::kOffered;
  if (entry->state == EntryState::kHeld) rival.kind = Kind::kHeld;
  rival.host.generation = entry->generation;
  rival.ticket = entry->ticket;
  if (bid.presents == 0 || rival.kind == Kind::kContended) co_return rival;

  // If the generation presented proves to be on offer, all earlier holdings have ended.
  if (entry->generation < bid.presents) co_return std::nullopt;
  if (entry->generation > bid.presents) rival.kind = Kind::kOutdated;
  if (rival.kind != Kind::kOffered) co_return rival;
  bid.giver = id;
  co_return std::nullopt;
}

// Once no rival is left: is the generation presented still the newest, and on offer?
Task<std::optional<Outcome>> Ballots::check_offer(Bid& bid) {
  const Outcome outdated{Kind::kOutdated};
  if (std::max(bid.taken, handovers_.taken(bid.lease)) >= bid.presents) co_return outdated;
  if (handovers_.offer(bid.lease) != bid.presents) {
    const HostId id = bid.giver;
    if (id == 0) co_return outdated;
    // A later holder leaves no trace once the offer is closed, so the offer is read last.
    co_await prove_records(disks_, roster_, {disks_.layout().record(id)});
    bid.giver = 0;
    std::optional<Outcome> rival = co_await examine(bid, id);
    if (!roster_.in_use(id) || (!rival && bid.giver == 0)) co_return outdated;
    if (!rival && may_be_dead(bid, id)) {
      scheduler_.reached("ballots: a giver may be dead");
      const Record& record = roster_.record(id);
      rival = {Kind::kContended, {id, record.stamp.epoch, record.host_name}, record.stamp};
    }
    if (rival) {
      bid.suspects.push_back(id);
      co_return rival;
    }
  }
  // A host whose record we cannot read may have taken it.
  if (roster_.highest_hidden() > bid.presents) co_return Outcome{Kind::kUndrained};
  co_return std::nullopt;
}

// A verdict on the giver need not have reached us. But whoever acted on one has first written a
// generation that is a fence time past the giver's last renewal: see Roster::read.
bool Ballots::may_be_dead(const Bid& bid, HostId giver) const {
  return std::max(roster_.clock().next(), bid.must_exceed) >=
         roster_.record(giver).vouched + disks_.timers().fence.count();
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
  bid.giver = 0;
}

// Nobody else can win while our entry stands, so a guess that was too low needs no second ballot.
Task<> Ballots::win(Bid& bid) {
  bid.must_exceed = std::max(bid.must_exceed, bid.presents);
  const bool too_low =
      bid.generation <= std::max({bid.must_exceed, roster_.floor(), member_.ledger().floor()});
  if (too_low) {
    scheduler_.reached("ballots: the guess was too low");
    roster_.clock().observe(std::max(bid.must_exceed, member_.ledger().floor()), scheduler_.now());
    bid.generation = roster_.clock().next();
  }
  // A presenter that gives up before this is durable must leave the offer as it was.
  handovers_.enter(bid, too_low && bid.presents != 0 ? EntryState::kClaiming : EntryState::kHeld);
  if (too_low) co_await member_.mirror().await_durable(member_.mirror().newest());
  if (bid.presents != 0) {
    handovers_.note_taken(bid);
    handovers_.enter(bid, EntryState::kHeld);
  }
  bid.stage = Stage::kWon;
}

Outcome Ballots::await_drain(const Bid& bid) {
  // The giver waited for every earlier holder, and there has been no later one.
  if (bid.presents != 0) return {Kind::kWon, member_.as_holder(bid.generation)};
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
