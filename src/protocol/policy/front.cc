#include "protocol/policy/front.h"

#include <algorithm>

#include "protocol/roster/rings.h"

namespace tenure {
namespace {

// So many hosts look at each lease's front, whatever their other samples showed. That covers the
// leases whose fronts happen not to race, and all of a small cluster.
constexpr size_t kNearRanks = 16;
constexpr int kSureAt = 2;
constexpr Duration kRaceLasts = 5s;
constexpr Duration kTimeToWin = 3s;
constexpr Duration kPatienceWithFront = 5s;
constexpr Duration kPatienceWithDrain = 10s;
constexpr Duration kLookAtDrainEvery = 1s;
constexpr Duration kQueued = 10ms;
constexpr Duration kPatienceWithQueues = 20s;
// Each loser reads the table and the winners' areas, so the fleet takes turns of this length.
constexpr Duration kTurnToLookLate = 8ms;
// Of the few dozen hosts that each watches.
constexpr int kManyDeaths = 5;
// By then the other verdicts are in, and the drain check has yet to end.
constexpr Duration kBatchAfter = 1500ms;
constexpr std::array kStatesOfARacer{EntryState::kWaiting, EntryState::kClaiming,
                                     EntryState::kHeld};

}  // namespace

Front::Front(Disks& disks, Roster& roster, Rivals& rivals, Scout& scout)
    : disks_(disks),
      roster_(roster),
      rivals_(rivals),
      scout_(scout),
      scheduler_(disks.scheduler()),
      peeks_(scheduler_, [this] { return read_peeked(); }) {}

bool Front::should_stand_in_line(const Bid& bid, HostId own_id) const {
  const std::vector<HostId>& live = roster_.live_ids();
  return live.size() >= kLeastFleet && is_first(bid.key, own_id, live);
}

Task<std::optional<Outcome>> Front::winner(Bid& bid, const Rank& rank) {
  const Race race{bid, rank, roster_.clock().at(scheduler_.now() - kRaceLasts)};
  if (rank.ahead >= kNearRanks) {
    co_await sample_unless_sure(race);
  } else if (score() >= 0 && !is_lost(race)) {
    co_await sample(race);
  }
  if (is_lost(race)) {
    co_await look_late(race);
  } else if (!claimant(race)) {
    co_await scout_.glance(bid, Lane::kUrgent);
  }
  const std::optional<HostId> id = claimant(race);
  if (!id) co_return std::nullopt;
  if (score() >= kSureAt && roster_.live_ids().size() >= kLeastFleet) co_await await_leisure();
  if (!rivals_.is_other(*id)) co_return std::nullopt;
  co_return co_await rivals_.examine(bid, *id);
}

// A busy host's filter matches many names, but one that races has also just rewritten its record.
std::optional<HostId> Front::claimant(const Race& race) const {
  for (const HostId id : race.rank.front) {
    if (!rivals_.is_other(id) || roster_.record(id).highest < race.began) continue;
    if (rivals_.is_suspect(race.bid, id)) return id;
  }
  return std::nullopt;
}

bool Front::is_in_line(const Race& race) const {
  const Filter::Positions waiting = race.bid.as(race.bid.state_at(Bid::Stage::kQueued));
  return std::ranges::any_of(race.rank.front, [&](HostId id) {
    return rivals_.is_other(id) && roster_.filters().matches(id, waiting);
  });
}

// A host in line may have died. On quick disks it costs less to find out than to wait for it.
bool Front::is_held_up(const Race& race) const { return disks_.slow().any() && is_in_line(race); }

bool Front::is_lost(const Race& race) {
  if (race.rank.ahead >= kNearRanks && score() >= kSureAt) return true;
  return score() > 0 && is_held_up(race);
}

Task<> Front::look_late(const Race& race) {
  const Time patience = scheduler_.now() + kPatienceWithFront;
  do {
    co_await let_the_storm_pass();
    if (!claimant(race)) co_await scout_.glance(race.bid);
  } while (!claimant(race) && is_held_up(race) && scheduler_.now() < patience);
}

int Front::score() {
  if (sampled_at_ < scheduler_.now() - kRaceLasts) score_ = 0;
  return score_;
}

Task<> Front::sample(const Race& race) {
  const std::span<const HostId> front = race.rank.front;
  if (front.empty()) co_return;
  const auto races = [&] { return claimant(race) || is_in_line(race); };
  if (!claimant(race)) co_await peek(score() > 0 ? front.first(1) : front);
  if (!races() && score() > 0) co_await peek(front);
  const int miss = race.rank.is_outranked() ? -1 : 0;
  score_ = score() + (races() ? 1 : miss);
  sampled_at_ = scheduler_.now();
}

Task<> Front::sample_unless_sure(const Race& race) {
  const auto is_unsure = [this] { return score() >= 0 && score() < kSureAt; };
  if (!is_unsure()) co_return;
  Elevator::Ticket ticket(samples_, 0);
  co_await ticket.wait();
  if (is_unsure()) co_await sample(race);
}

Task<bool> Front::peek(std::span<const HostId> ids) {
  peeked_.insert(ids.begin(), ids.end());
  return peeks_.next();
}

// These reads are urgent by themselves. A hurry would speed all the host's other ballots too.
Task<bool> Front::read_peeked() {
  const std::vector ids(peeked_.begin(), peeked_.end());
  peeked_.clear();
  Ranges records;
  co_await roster_.read(add_records(records, disks_.layout(), ids), {From::kOne, Lane::kUrgent});
  co_return true;
}

Task<bool> Front::await_lone_batch(const Bid& bid, HostId own_id) {
  if (!disks_.layout().has_cache() || !scheduler_.defends("lone-standby-claims-in-one-batch"))
    co_return false;
  if (firsts_.size() < kNearRanks) {
    const Rank rank = rank_of(bid.key, own_id, roster_.live_ids());
    if (rank.ahead > 0) firsts_.emplace_back(rank.front.front(), bid.key);
  }
  if (!co_await is_alone_.next()) co_return false;
  scheduler_.reached("front: claimed in one batch");
  if (batch_at_ < scheduler_.now()) batch_at_ = scheduler_.now() + kBatchAfter;
  co_await scheduler_.sleep_until(batch_at_);
  co_return true;
}

Task<bool> Front::is_a_lone_standby() {
  const auto firsts = std::exchange(firsts_, {});
  const Duration fence = disks_.timers().fence;
  int deaths = 0;
  for (HostId id = 1; id <= roster_.size(); ++id) {
    if (roster_.watched(id) < scheduler_.now() - fence || roster_.pulse(id).clock == 0) continue;
    const Duration silence = roster_.silence(id, roster_.watched(id));
    deaths += silence > fence / 2 && silence < 2 * fence ? 1 : 0;
  }
  if (deaths < kManyDeaths) co_return false;
  for (const auto& [id, lease] : firsts) peeked_.insert(id);
  co_await peeks_.next();
  // A few of them may be the standbys of other hosts, with full filters.
  const auto racers = std::ranges::count_if(firsts, [this](const auto& first) {
    return std::ranges::any_of(kStatesOfARacer, [&](EntryState state) {
      return roster_.filters().matches(first.first, Filter::positions(first.second, state));
    });
  });
  co_return 4 * racers < std::ssize(firsts);
}

// The first quarter of the time is left to the winners.
Task<> Front::let_the_storm_pass() {
  scheduler_.reached("front: let a storm pass");
  if (storm_ends_ < scheduler_.now()) {
    const Duration turns = static_cast<int64_t>(roster_.live_ids().size()) * kTurnToLookLate;
    const Duration head_start = disks_.slow().any() ? std::max(turns / 4, kTimeToWin) : turns / 4;
    storm_ends_ = scheduler_.now() + head_start + scheduler_.random_up_to(turns * 3 / 4);
  }
  co_await scheduler_.sleep_until(storm_ends_);
}

// A winner's area keeps changing until its last grant, and each loser would read every version.
Task<> Front::await_leisure() {
  leisure_ = scheduler_.now() + kRaceLasts + turn_at_leisure_;
  while (scheduler_.now() < leisure_) co_await scheduler_.sleep_until(leisure_);
  // On crowded disks the winners may still be waiting for the drain check, which these reads slow.
  const Time patience = scheduler_.now() + kPatienceWithDrain;
  while (disks_.yielding().any() && scheduler_.now() < patience &&
         scheduler_.defends("losers-outwait-the-drain"))
    co_await scheduler_.sleep(kLookAtDrainEvery);
  // Claims hold back from a queue, so reads that did not would starve them.
  const Time last = scheduler_.now() + kPatienceWithQueues;
  while (disks_.latency() > kQueued && scheduler_.now() < last &&
         scheduler_.defends("losers-keep-out-of-a-queue"))
    co_await scheduler_.sleep_until(next_look());
}

// A host's bids look together, so that their reads do not keep each other out.
Time Front::next_look() {
  const Time now = scheduler_.now();
  if (looks_at_ <= now) looks_at_ = now + kLookAtDrainEvery + scheduler_.random_up_to(kRaceLasts);
  return looks_at_;
}

}  // namespace tenure
