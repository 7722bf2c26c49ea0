#include "protocol/policy/scout.h"

#include <algorithm>
#include <cmath>

namespace tenure {
namespace {

using Kind = Outcome::Kind;

// Old records may name every host as a reader. If a few prove wrong, the table is quicker to read.
constexpr size_t kMostReadersTried = 4;
constexpr size_t kSampledNames = 4;
constexpr double kSeldom = 0.01;
constexpr std::array kStatesInUse{EntryState::kHeld, EntryState::kClaiming, EntryState::kWaiting,
                                  EntryState::kSharing};

bool holds(const std::optional<Outcome>& rival) { return rival && rival->kind != Kind::kContended; }

}  // namespace

Scout::Scout(Disks& disks, Roster& roster, Areas& areas, Rivals& rivals, CanVote& voting)
    : disks_(disks),
      roster_(roster),
      areas_(areas),
      rivals_(rivals),
      voting_(voting),
      board_glances_(disks.scheduler(), [this] { return read_board(); }),
      likely_holders_(disks.scheduler(), [this] { return weigh_matches(); }) {}

Task<> Scout::glance(Bid& bid, Lane lane) {
  // A line's pages and records would take dozens of requests, and the table takes a few.
  if (bid.stage == Bid::Stage::kQueued && bid.queues && areas_.finder().uses_cache()) {
    co_await voting_.watch(roster_.read(disks_.layout().table(), From::kOne));
    bid.sight = {};
    co_return;
  }
  if (lane == Lane::kBallot && !is_timing_) tasks_.spawn(time_a_glance({bid.key}));
  bid.sight = co_await areas_.finder().glance({bid.key}, lane);
}

// It shares the bids' search, and outlasts them if that is stuck.
Task<> Scout::time_a_glance(Sought sought) {
  is_timing_ = true;
  co_await voting_.watch(areas_.finder().glance(sought));
  is_timing_ = false;
}

Task<bool> Scout::look_at_line(Bid& bid) {
  if (bid.sight.suspects || !areas_.finder().uses_cache()) co_return true;
  if (!bid.queues || !areas_.finder().was_awaited(bid.key) ||
      !disks_.scheduler().defends("last-holder-looks-at-the-line"))
    co_return false;
  co_await glance(bid);
  co_return true;
}

Task<bool> Scout::is_worth_a_glance(const Bid& bid) {
  if (!areas_.finder().uses_cache()) co_return true;
  sample_.push_back(bid.key);
  co_return co_await samples_.next();
}

Task<bool> Scout::glance_at_sample() {
  const std::vector<LeaseKey> keys = std::exchange(sample_, {});
  size_t in_use = 0;
  const auto glance = [&](LeaseKey key) -> Task<> {
    const Sight sight = co_await areas_.finder().glance({key});
    // A host without pages is a suspect for every name, and its filter may match them all.
    const auto has_it = [&](HostId id) {
      return rivals_.is_other(id) && (areas_.pages().find(id, row_of(key)) != nullptr ||
                                      roster_.record(id).filter.false_match_rate() < kSeldom);
    };
    if (!sight.suspects ||
        (!sight.suspects->empty() && !disks_.scheduler().defends("sample-ignores-the-unpaged")) ||
        std::ranges::any_of(areas_.pages().showing(key, kStatesInUse, sight), has_it))
      ++in_use;
  };
  std::vector<Task<>> glances;
  for (size_t i = 0; i < keys.size(); i += keys.size() / kSampledNames + 1)
    glances.push_back(glance(keys[i]));
  co_await voting_.watch(run_together(disks_.scheduler(), std::move(glances)));
  // In a large fleet, one name in 200 shares its slot with another.
  if (in_use < 2) co_return false;
  disks_.scheduler().reached("scout: a batch's sample was in use");
  co_return true;
}

Task<bool> Scout::read_board() {
  co_await roster_.read(disks_.layout().board(), From::kOne);
  co_return true;
}

Task<std::optional<Outcome>> Scout::confirmed_holder(Bid& bid) {
  co_await areas_.pages().await_turn();
  std::vector<HostId> ids = rivals_.showing(bid, {EntryState::kHeld});
  if (!bid.shared) {
    std::vector<HostId> readers = rivals_.showing(bid, {EntryState::kSharing});
    std::erase_if(readers, [&](HostId id) { return std::ranges::binary_search(ids, id); });
    rivals_.sort_suspects(bid, readers);
    readers.resize(std::min(readers.size(), kMostReadersTried));
    ids.insert(ids.end(), readers.begin(), readers.end());
  }
  ++askers_;
  // A page is as good as proof, and a filter that needs one is worth nothing without it.
  const size_t row = row_of(bid.key);
  const auto has_page = [&](HostId id) { return areas_.pages().find(id, row) != nullptr; };
  std::erase_if(ids, [&](HostId id) {
    return areas_.pages().lacks(id, row) && roster_.record(id).area_sectors > kRequestCost;
  });
  for (const HostId id : ids) ++matches_[id];
  const Hosts likely = co_await likely_holders_.next();
  std::erase_if(ids, [&](HostId id) { return !likely->contains(id) && !has_page(id); });
  for (const HostId id : ids) {
    // A waiter expects a holder, and on busy disks must be done with this before the holder dies.
    if (!bid.waits && !holds(co_await rivals_.examine(bid, id))) continue;
    if (auto holder = co_await confirm(bid, id)) co_return holder;
  }
  co_return std::nullopt;
}

Task<std::optional<Outcome>> Scout::confirm(Bid& bid, HostId id) {
  co_await areas_.refresh(id);
  if (!rivals_.is_other(id)) co_return std::nullopt;
  std::optional<Outcome> rival = co_await rivals_.examine(bid, id);
  if (!holds(rival)) co_return std::nullopt;
  bid.confirmed = id;
  co_return rival;
}

// Among the bids that ask together, a host is a likely holder if it matches more of them than
// chance explains. The other matches are left to the ballots, which would read them again anyway.
Task<Scout::Hosts> Scout::weigh_matches() {
  const auto askers = static_cast<double>(std::exchange(askers_, 0));
  const auto hosts = static_cast<double>(roster_.size());
  auto likely = std::make_shared<std::set<HostId>>();
  for (const auto& [id, count] : std::exchange(matches_, {})) {
    const double rate = roster_.record(id).filter.false_match_rate();
    const double expected = askers * rate;
    const auto matches = static_cast<double>(count);
    const bool surprising =
        matches > expected + 4 * std::sqrt(expected) && (count > 1 || expected * hosts < 1);
    // A full filter matches everything, so only a read can tell.
    if (surprising || (count > 1 && matches == askers)) likely->insert(id);
  }
  co_return likely;
}

Task<std::optional<Outcome>> Scout::known_rival(Bid& bid) {
  co_await rivals_.sift(bid);
  size_t readers = 0;
  for (const HostId id : rivals_.suspects_of(bid)) {
    if (!rivals_.is_other(id)) continue;
    if (areas_.pages().may_show(id, bid.key, EntryState::kSharing) && ++readers > kMostReadersTried)
      continue;
    const std::optional<Outcome> rival = co_await rivals_.examine(bid, id);
    if (rival) co_return rival;
  }
  co_return std::nullopt;
}

}  // namespace tenure
