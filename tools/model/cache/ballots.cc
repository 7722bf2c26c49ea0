#include "model/cache/ballots.h"

namespace tenure::model::cache {

using State = Entry::State;

Task<std::vector<Grant>> Ballots::attempt(std::vector<Grant> wanted) {
  std::vector<Bid> bids;
  Finder::Sought sought;
  for (Grant& grant : wanted) {
    Entry entry = ledger_.record().entries[grant.name];
    entry.state = State::kClaiming;
    entry.shared = grant.shared;
    entry.generation = std::max(ledger_.record().highest, date_of(self_.verdicts_heard)) +
                       world_.time.one_of({1, 1, 20});
    ledger_.put(grant.name, entry);
    grant.generation = entry.generation;
    grant.id = self_.id;
    bids.push_back({.grant = grant, .debt = entry.taken, .drained = entry.bequest});
    const bool seeks_readers = !grant.shared && world_.keeps(Rule::kWriterSeeksReaders);
    sought[row_of(grant.name)] |=
        world_.key_of(grant.name, false) | world_.key_of(grant.name, seeks_readers);
  }

  const std::optional<Sight> sight = co_await finder_.announce_and_find(sought);
  const std::vector<Suspect> suspects = co_await read(sight ? sight->suspects : Ids());
  std::vector<Grant> granted;
  for (Bid& bid : bids) {
    bid.must_exceed =
        std::max({sight ? sight->floor : 0, ledger_.record().floor, world_.posted_highest});
    const auto is_passed = [&](const Suspect& suspect) { return passes(bid, suspect); };
    bool wins = sight && std::ranges::all_of(suspects, is_passed);
    if (wins && bid.grant.presents != 0) wins = co_await is_still_on_offer(bid);
    if (wins) co_await win(bid);

    Entry entry = ledger_.record().entries[bid.grant.name];
    entry.state = wins ? State::kHeld : State::kNone;
    ledger_.put(bid.grant.name, entry);
    if (!wins) continue;
    world_.judge.grant(bid.grant, world_.time.now());
    granted.push_back(bid.grant);
  }
  co_return granted;
}

Task<Ballots::Suspect> Ballots::read(int id) {
  const int heard = self_.verdicts_heard;
  const Record record = co_await trust_.prove(id);
  co_return Suspect{id, record, world_.fates[record.stamp.incarnation].verdict <= heard};
}

Task<std::vector<Ballots::Suspect>> Ballots::read(Ids ids) {
  std::vector<Suspect> suspects;
  for (int id = 0; id < kIds; ++id) {
    if (ids[id]) suspects.push_back(co_await read(id));
  }
  co_return suspects;
}

bool Ballots::passes(Bid& bid, const Suspect& suspect) const {
  const Record& record = suspect.record;
  const Entry& entry = record.entries[bid.grant.name];
  const Generation presents = bid.grant.presents;
  bid.must_exceed = std::max(bid.must_exceed, suspect.dead ? record.highest : record.floor);
  bid.drained = std::max(bid.drained, entry.bequest);
  if (presents != 0 && entry.taken >= presents) return false;
  if (entry.state == State::kNone || (entry.shared && bid.grant.shared)) return true;
  if (suspect.dead) {
    bid.drained = std::max(bid.drained, world_.fates[record.stamp.incarnation].drained);
    return true;
  }
  if (entry.state != State::kOffered || entry.generation > presents) return false;
  if (entry.generation == presents) bid.giver = suspect.id;
  return true;
}

// The giver's verdict need not have reached this host. But whoever acted on it has left a floor
// that is as late.
Task<bool> Ballots::is_still_on_offer(Bid& bid) {
  const std::optional<int> id = std::exchange(bid.giver, {});
  if (!id || bid.debt >= bid.grant.presents) co_return false;
  const Suspect giver = co_await read(*id);
  if (!passes(bid, giver) || !bid.giver) co_return false;
  if (bid.must_exceed >= date_of(world_.fates[giver.record.stamp.incarnation].verdict)) {
    world_.reach("a floor told of a giver's death");
    co_return false;
  }
  co_return world_.posted_highest <= bid.grant.presents;
}

// The slot stays as it was announced, so neither a higher generation nor a debt needs a flag.
Task<> Ballots::win(Bid& bid) {
  Grant& grant = bid.grant;
  const Generation least = std::max(bid.must_exceed, grant.presents) + 1;
  if (grant.generation < least || grant.presents != 0) {
    world_.reach(grant.presents != 0 ? "an offer was taken" : "a guess was too low");
    Entry entry = ledger_.record().entries[grant.name];
    entry.generation = grant.generation = std::max(grant.generation, least);
    entry.taken = std::max(entry.taken, grant.presents);
    ledger_.put(grant.name, entry);
    co_await ledger_.save();
  }
  if (bid.drained > world_.time.now()) {
    world_.reach("a grant waited for a drain");
    co_await world_.time.scheduler().sleep_until(bid.drained);
  }
}

Task<> Ballots::settle_debt(int name) {
  Entry entry = ledger_.record().entries[name];
  Finder::Sought sought;
  sought[row_of(name)] = world_.key_of(name, false);
  const std::optional<Sight> sight = co_await finder_.find(sought);
  if (!sight) co_return;
  // Why no offer is in sight, if it is for a death.
  Generation news = std::max({sight->floor, world_.posted_highest, date_of(self_.verdicts_heard)});
  for (const Suspect& giver : co_await read(sight->suspects)) {
    const Entry& offer = giver.record.entries[name];
    if (!giver.dead && offer.state >= State::kOffered && offer.generation <= entry.taken) co_return;
    news = std::max(news, giver.record.floor);
  }
  world_.reach("a debt was forgotten");
  if (world_.keeps(Rule::kDeadGiverRaisesFloor)) ledger_.raise_floor(news);
  entry.taken = 0;
  ledger_.put(name, entry);
}

}  // namespace tenure::model::cache
