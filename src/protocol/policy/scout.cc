#include "protocol/policy/scout.h"

#include <algorithm>
#include <cmath>

#include "protocol/roster/rings.h"

namespace tenure {
namespace {

using Kind = Outcome::Kind;

// Old records may name every host as a reader. If a few prove wrong, the table is quicker to read.
constexpr size_t kMostReadersTried = 4;
constexpr size_t kSampledNames = 4;
constexpr double kSeldom = 0.01;
constexpr Duration kQueued = 20ms;
constexpr Duration kRanksLast = 5min;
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

Task<Scout::Sample> Scout::sample(const Bid& bid) {
  sample_.push_back(bid.key);
  return samples_.next();
}

bool Scout::has_most(HostId id, std::span<const LeaseKey> keys) const {
  const auto holds = [&](const LeaseKey& key) {
    return roster_.filters().matches(id, Filter::positions(key, EntryState::kHeld));
  };
  return rivals_.is_other(id) && 2 * std::ranges::count_if(keys, holds) > std::ssize(keys);
}

// A host that has most of them by the records at hand, and still does on one disk. Or 0.
Task<HostId> Scout::check_known_holder(std::span<const LeaseKey> keys) {
  for (const HostId id : roster_.filters().matches(Filter::positions(keys[0], EntryState::kHeld))) {
    if (roster_.record(id).filter.false_match_rate() >= kSeldom || !has_most(id, keys)) continue;
    co_await look_at(id, Range{disks_.layout().record(id)});
    co_return has_most(id, keys) ? id : 0;
  }
  co_return 0;
}

// Its pulse says how much time its waiters have.
Task<> Scout::look_at(HostId holder, Ranges more) {
  co_await voting_.watch(
      roster_.read(add_rings(more, disks_.layout(), std::array{holder}, 1), From::kOne));
  if (areas_.finder().uses_cache() && disks_.scheduler().now() >= knows_ranks_until_)
    tasks_.spawn(read_table_at_leisure(holder));
}

// A batch is often all of one host's leases, and the whole fleet may ask for them in one moment. So
// the first name goes alone. If it leads to that host, nobody needs the table or the other rows.
Task<Scout::Sample> Scout::glance_at_sample() {
  Scheduler& scheduler = disks_.scheduler();
  const std::vector<LeaseKey> keys = std::exchange(sample_, {});
  if (keys.empty()) co_return Sample();
  HostId holder = roster_.are_many() ? co_await check_known_holder(keys) : 0;
  if (holder != 0 || !areas_.finder().uses_cache()) co_return Sample{.holder = holder};
  size_t in_use = 0;
  const auto glance = [&](LeaseKey key) -> Task<> {
    const Sight sight = co_await areas_.finder().glance({key});
    std::vector<HostId> ids = areas_.pages().showing(key, kStatesInUse, sight);
    // A host without pages is a suspect for every name, and its filter may match them all.
    std::erase_if(ids, [&](HostId id) {
      return !rivals_.is_other(id) || (areas_.pages().find(id, row_of(key)) == nullptr &&
                                       roster_.record(id).filter.false_match_rate() >= kSeldom);
    });
    if (!sight.suspects || !ids.empty() ||
        (!sight.suspects->empty() && !scheduler.defends("sample-ignores-the-unpaged")))
      ++in_use;
    const auto found = std::ranges::find_if(ids, [&](HostId id) { return has_most(id, keys); });
    if (found != ids.end() && scheduler.defends("batch-follows-its-holder")) holder = *found;
  };
  co_await voting_.watch(glance(keys.front()));
  std::vector<Task<>> glances;
  const size_t step = keys.size() / kSampledNames + 1;
  for (size_t i = step; i < keys.size() && holder == 0; i += step)
    glances.push_back(glance(keys[i]));
  co_await voting_.watch(run_together(scheduler, std::move(glances)));
  // In a large fleet, one name in 200 shares its slot with another.
  if (in_use < 2 && holder == 0) co_return Sample{.is_in_use = false};
  scheduler.reached("scout: a batch's sample was in use");
  if (holder != 0) co_await look_at(holder, {});
  co_return Sample{.holder = holder};
}

// A waiter's rank is among the hosts that it has seen, which with a cache may be few. It needs that
// only once the holder has a verdict, and on busy disks does better without.
Task<> Scout::read_table_at_leisure(HostId holder) {
  Scheduler& scheduler = disks_.scheduler();
  knows_ranks_until_ = scheduler.now() + kRanksLast;
  const Duration left = roster_.span(holder).fence - roster_.silence(holder, scheduler.now());
  co_await scheduler.sleep(scheduler.random_up_to(std::max(left * 3 / 4, 1us)));
  if (disks_.latency() < kQueued)
    co_await roster_.read(disks_.layout().table(), {From::kOne, Lane::kHint});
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
