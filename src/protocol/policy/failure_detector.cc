#include "protocol/policy/failure_detector.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/backoff.h"
#include "protocol/roster/rings.h"
#include "protocol/roster/verdicts.h"
#include "protocol/roster/witnesses.h"

namespace tenure {
namespace {

constexpr size_t kLeastWatchers = 32;
constexpr size_t kMostWatchers = 128;
constexpr Duration kShortestPeriod = 250ms;
constexpr uint64_t kSamplesPerChore = 4;
// Doors show only claims that failed, which are in no hurry.
constexpr uint64_t kChoresPerLookAtDoors = 8;
constexpr int kTurnsInLatencies = 4;
constexpr Duration kLeadWithManyDeaths = 1500ms;
constexpr size_t kProveTheExpiry = 4;
constexpr int kAdoptInLatencies = 300;
constexpr Duration kLate = 500ms;
constexpr Duration kOverdue = 2s;
constexpr Duration kLeadOfBetterPlaced = 100ms;

}  // namespace

FailureDetector::FailureDetector(Disks& disks, Roster& roster, HostId own_id)
    : disks_(disks), roster_(roster), scheduler_(disks.scheduler()), own_id_(own_id) {
  tasks_.spawn(keep_sampling());
  tasks_.spawn(keep_judging());
  tasks_.spawn(keep_up_with_the_rest());
  if (disks.layout().has_cache()) tasks_.spawn(keep_announcing());
  tasks_.spawn(keep_hearing_slow_disks());
  tasks_.spawn(keep_hearing_hosts_out());
  tasks_.spawn(keep_hearing_for_others());
}

FailureDetector::Block FailureDetector::block(size_t number) const {
  const auto start = [this](size_t index) -> HostId {
    return 1 + index * roster_.size() / blocks_;
  };
  const size_t index = number % blocks_;
  return {start(index), start(index + 1) - start(index)};
}

bool FailureDetector::has_watchers_for_every_block() const {
  std::vector<size_t> watchers(blocks_);
  for (HostId id = 1; id <= roster_.size(); ++id)
    watchers[id % blocks_] += roster_.verdict_due(id) != kNever ? 1 : 0;
  return std::ranges::min(watchers) >= kLeastWatchers / 4;
}

void FailureDetector::choose_a_block() {
  // A power of two changes seldom as hosts come and go.
  const size_t hosts = std::max<size_t>(roster_.hosts_without_verdict(), 1);
  blocks_ = std::bit_floor(std::max<size_t>(hosts / kLeastWatchers, 1));
  // While a fleet boots, the roster knows only some parts of it.
  if (scheduler_.now() >= began_ + disks_.timers().expiry &&
      (ids_to_watch().size() < kLeastWatchers / 2 || !has_watchers_for_every_block())) {
    blocks_ = 1;
  }
  watchers_ = std::min(hosts / blocks_, kMostWatchers);
}

std::vector<HostId> FailureDetector::ids_to_watch() const {
  const auto [first, count] = own_block();
  std::vector<HostId> ids;
  for (HostId id = first; id < first + count; ++id) {
    if (id != own_id_ && roster_.verdict_due(id) != kNever) ids.push_back(id);
  }
  return ids;
}

// How many of the block's watchers go before this one.
size_t FailureDetector::rank() const {
  size_t ahead = 0;
  for (HostId id = 1; id < own_id_; ++id) {
    if (id % blocks_ != own_id_ % blocks_ || !roster_.in_use(id) || roster_.record(id).left)
      continue;
    const Time watched = roster_.watched(id);
    ahead += watched == kLongAgo || !seems_dead(id, watched) ? 1 : 0;
  }
  return ahead;
}

// With very short timers, every peer would otherwise seem to expire between two samples.
Duration FailureDetector::period() const {
  const Duration shared = static_cast<int64_t>(watchers_) * Duration(1s) / kSamplesPerSecond;
  const Timers& timers = disks_.timers();
  return timers.by_intent && timers.expiry < 20s ? std::min(shared, timers.expiry / 3) : shared;
}

bool FailureDetector::is_overdue(HostId id, Time time) const {
  Duration slowest{};
  for (const size_t place : places_in(disks_.answering()))
    slowest = std::max(slowest, disks_[place].latency());
  const Duration interval =
      slowest < kShortestPeriod ? disks_.timers().renew : disks_.timers().refresh();
  return !roster_.stands_still(id) && roster_.silence(id, time) > interval + kOverdue + 2 * slowest;
}

void FailureDetector::note_standstills(const Reading& reading) {
  if ((disks_.answering() & ~reading.answered()).any()) return;
  for (HostId id = 1; id <= roster_.size(); ++id) {
    if (reading.contains(disks_.layout().pulse(id, 0)) && is_overdue(id, reading.started()))
      roster_.note_standstill(id);
  }
}

Task<> FailureDetector::watch(std::vector<Block> blocks, ReadOptions options) {
  Ranges pulses;
  for (const auto [first, count] : blocks) pulses.add({disks_.layout().pulse(first, 0), count});
  const Reading reading = co_await roster_.read(pulses, options);
  note_standstills(reading);
  for (const auto [first, count] : blocks) {
    for (HostId id = first; id < first + count; ++id) roster_.note_watched(id, reading.started());
  }
}

Task<> FailureDetector::keep_sampling() {
  for (;;) {
    choose_a_block();
    co_await scheduler_.sleep_until(
        std::max(sampled_, scheduler_.now() - period() / 2) +
        std::max(kShortestPeriod, period() / 2 + scheduler_.random_up_to(period())));

    sampled_ = scheduler_.now();
    // A new host may lack any one disk.
    const DiskSet by_turns = disks_.by_turns(own_id_ + samples_);
    co_await watch(std::vector(1, own_block()), {From::kOne, Lane::kBallot, by_turns});
    ++samples_;
    has_sampled_.notify();
  }
}

// What a reading could not prove is tried again after the next sample.
Task<> FailureDetector::keep_judging() {
  for (Time judged = kLongAgo;;) {
    // A verdict that comes with the proof of the expiry is only later if some disk is slow. So most
    // watchers leave that proof until then, by when the board is likely to have the verdict.
    const size_t rank = this->rank();
    Time next = kNever;
    for (const HostId id : ids_to_watch()) {
      for (const Time due :
           {rank < kProveTheExpiry ? roster_.expiry_due(id) : kNever, roster_.verdict_due(id)}) {
        if (due > judged || sampled_ > judged) next = std::min(next, due);
      }
    }
    if (next > scheduler_.now()) {
      co_await has_sampled_.wait(next);
      continue;
    }
    const Time began = scheduler_.now();
    const std::vector<HostId> ids = co_await confirm_lateness(began);
    // The proof of an expiry may itself be slow, and a false alarm costs only time.
    for (const HostId id : ids) announce_ahead(id, began);
    // The watchers' clocks agree closely, and on a slow disk they would all give the verdict.
    // One whose proof of the expiry ran past the verdict's time has had that much of its wait.
    const double place = std::log1p(rank) / std::log1p(std::max(watchers_, rank));
    const auto turn = std::chrono::duration_cast<Duration>(
        kTurnsInLatencies * disks_.latency_in_a_crowd() * std::sqrt(place));
    const Duration waited = next > judged ? began - next : 0us;
    co_await scheduler_.sleep(turn - std::min(turn, waited));
    // Many hosts that judged many deaths would make the disks slow. If they are so already, the
    // turns are long, and running hosts may seem dead too.
    const auto deaths =
        std::ranges::count_if(ids_to_watch(), [&](HostId id) { return seems_dead(id, sampled_); });
    if (rank >= kProveTheExpiry && deaths > 1 && !ids.empty() && roster_.are_many() &&
        disks_.slow().none())
      co_await scheduler_.sleep(kLeadWithManyDeaths);
    // Whoever gives a verdict drains for it, so those who can check more disks go first.
    if ((roster_.use_of_disks().by_some & ~disks_.answering()).any())
      co_await scheduler_.sleep(kLeadOfBetterPlaced);
    judged = began;
    if (rank > 0 && !ids.empty() && roster_.are_many()) {
      Ranges notices;
      co_await roster_.read(add_notices(notices, disks_.layout(), ids),
                            {From::kOne, Lane::kUrgent});
    }
    co_await judge_expiries(disks_, roster_, ids);
    for (const HostId id : ids) {
      if (roster_.in_use(id) && seems_dead(id, began)) roster_.announce_takeover(id);
      if (!roster_.in_use(id) && !roster_.record(id).filter.empty())
        roster_.drain_where_some_cannot(id, disks_.answering());
    }
  }
}

// On a busy disk it is more often this host that has fallen behind, as every other watcher has. So
// judging, which is urgent, is only for hosts whose whole rings have been seen to stand still.
Task<std::vector<HostId>> FailureDetector::confirm_lateness(Time now) {
  const auto is_due = [&](HostId id) {
    return std::min(roster_.expiry_due(id), roster_.verdict_due(id)) <= now;
  };
  std::vector<HostId> ids = ids_to_watch();
  std::erase_if(ids, std::not_fn(is_due));
  if (!std::ranges::all_of(ids, [this](HostId id) { return is_late(id, rings_followed_); }))
    co_await follow_late_rings(now, Lane::kBallot);
  std::erase_if(ids, std::not_fn(is_due));
  co_return ids;
}

// Every few samples it reads the board, and by turns the records of each block, so that nothing
// gets very old.
Task<> FailureDetector::keep_up_with_the_rest() {
  const Layout& layout = disks_.layout();
  for (uint64_t chore = scheduler_.random() % kMaxHostIds;; ++chore) {
    const uint64_t due = samples_ + kSamplesPerChore;
    while (samples_ < due) co_await look_into_next_sample();
    const auto [first, count] = block(chore);
    co_await roster_.read(Ranges(layout.board()).add({layout.record(first), count}),
                          {From::kOne, Lane::kHint});
    // On a slow disk a page looks behind to many hosts, whose late writes would set it back again.
    roster_.board().mend(chore, blocks_);
    co_await adopt_stalled_drains();
    if (chore % kChoresPerLookAtDoors != 0) continue;
    const Block own = own_block();
    co_await roster_.read(Range{layout.doors(own.first).first, 2 * own.count},
                          {From::kSettled, Lane::kHint});
  }
}

Task<> FailureDetector::look_into_next_sample() {
  co_await has_sampled_.until([this, seen = samples_] { return samples_ > seen; });
  const Time sampled = sampled_;
  const auto newly_late = [&](HostId id) {
    return is_late(id, sampled) && !is_late(id, rings_followed_);
  };
  const auto seems_dead = [&](HostId id) { return this->seems_dead(id, sampled); };
  const std::vector<HostId> ids = ids_to_watch();
  if (samples_ % kSamplesPerChore != 0 && std::ranges::none_of(ids, newly_late) &&
      std::ranges::none_of(ids, seems_dead))
    co_return;
  // Rings that have stood still for half a fence time are the dearest reads of a mass death.
  if (samples_ % kSamplesPerChore == 0 || std::ranges::any_of(ids, newly_late) ||
      sampled > rings_followed_ + disks_.timers().refresh() || !roster_.are_many())
    co_await follow_late_rings(sampled, Lane::kHint);
  for (const HostId id : ids) announce_ahead(id, sampled);
}

// Reads of the board give way to a takeover, so a lookout may be the last to hear that one is over.
// Once the verdict is due, only a judge that has just looked for it announces any more.
//
// But drain checks fill a slow disk that keeps failing. If the fleet's work came back there just as
// the heirs' guests start, the heirs could not renew. So then lookouts go on for a fence time more.
void FailureDetector::announce_ahead(HostId id, Time as_of) {
  const DiskSet failing =
      disks_.where([this](size_t d) { return disks_[d].fault() || disks_[d].has_stray_writes(); });
  const bool goes_on = (failing & disks_.usable()).any() &&
                       !disks_.is_majority(disks_.usable() & ~failing) &&
                       scheduler_.defends("failing-disks-give-way-for-longer");
  const Duration limit = (goes_on ? 2 : 1) * roster_.span(id).fence;
  const bool is_ahead = roster_.silence(id, scheduler_.now()) < limit ||
                        !scheduler_.defends("no-finished-takeover-is-announced");
  if (is_ahead && seems_dead(id, as_of)) roster_.announce_takeover(id);
}

// On overloaded disks the chores can take until a verdict is due, so this does not wait for them.
Task<> FailureDetector::keep_announcing() {
  for (;;) {
    co_await has_sampled_.wait(kNever);
    if (disks_.slow().none() || disks_[0].queue().is_takeover_announced()) continue;
    const std::vector<HostId> ids = ids_to_watch();
    const auto id =
        std::ranges::find_if(ids, [&](HostId one) { return seems_dead(one, sampled_); });
    if (id == ids.end()) continue;
    const Layout& layout = disks_.layout();
    Ranges ranges = Ranges(layout.marks()).add({layout.record(*id)});
    const Reading reading =
        co_await roster_.read(add_rings(ranges, layout, {id, 1}), From::kSettled);
    announce_ahead(*id, reading.started());
  }
}

// Lone witnesses go by this host's word, so it looks at every disk of a host that seems dead.
// A hint would give way to that very host's takeover.
Task<> FailureDetector::keep_hearing_slow_disks() {
  for (Time began = kLongAgo;;) {
    co_await has_sampled_.wait(kNever);
    const bool is_time = sampled_ >= began + disks_.timers().refresh();
    const bool is_cheap = !roster_.are_many() && disks_.slow().none();
    std::vector<HostId> ids = ids_to_watch();
    std::erase_if(ids, [&](HostId id) {
      if (is_cheap && is_overdue(id, sampled_)) return false;
      return !is_time || !seems_dead(id, sampled_) ||
             !could_hear_more(disks_, roster_, rings_answered_, id);
    });
    if (ids.empty()) continue;
    began = sampled_;
    Ranges rings;
    note_standstills(co_await roster_.read(add_rings(rings, disks_.layout(), ids),
                                           {From::kEvery, Lane::kUrgent}));
  }
}

Task<> FailureDetector::keep_hearing_hosts_out() {
  for (Time next = kNever;; co_await has_sampled_.wait(std::exchange(next, kNever))) {
    if (lagging_disks(disks_).none()) continue;
    std::vector<HostId> ids;
    for (HostId id = 1; id <= roster_.size(); ++id) {
      const Time due = hearing_out_due(disks_, roster_, id);
      if (due <= scheduler_.now()) {
        ids.push_back(id);
      } else {
        next = std::min(next, due);
      }
    }
    if (ids.empty()) continue;
    ReadOptions options(From::kEvery, Lane::kUrgent);
    options.patience = disks_.timers().fence;
    options.unpaced = worth_rushing(disks_, ids.size());
    Ranges rings;
    const Reading reading = co_await roster_.read(add_rings(rings, disks_.layout(), ids), options);
    if (((disks_.answering() | lagging_disks(disks_)) & ~reading.answered()).any()) continue;
    for (const HostId id : ids) roster_.note_heard_out(id, reading.started());
  }
}

// This host's block has some watchers of every other, and they stand for the rest.
std::vector<size_t> FailureDetector::blocks_with_worse_watchers() const {
  const DiskSet own = disks_.answering();
  std::vector<bool> has_worse(blocks_);
  std::vector<bool> has_as_good(blocks_);
  for (const HostId id : ids_to_watch()) {
    const std::optional<Pulse::Reach>& reach = roster_.pulse(id).reach;
    if (!reach || seems_dead(id, scheduler_.now())) continue;
    ((own & ~reach->in_use).any() ? has_worse : has_as_good)[id % blocks_] = true;
  }
  std::vector<size_t> numbers;
  for (size_t number = 0; number < blocks_; ++number) {
    if (has_worse[number] && !has_as_good[number] && number != own_id_ % blocks_)
      numbers.push_back(number);
  }
  return numbers;
}

// If a block's watchers all lack a disk, nobody else would name the hosts that renew there. The
// wait also lets them all find an array that has just returned.
Task<> FailureDetector::keep_hearing_for_others() {
  for (;;) {
    co_await has_sampled_.until([this] { return blocks_ > 1; });
    const std::vector<size_t> before = blocks_with_worse_watchers();
    co_await scheduler_.sleep(2 * disks_.timers().refresh());
    std::vector<Block> blocks;
    for (const size_t number : blocks_with_worse_watchers()) {
      if (std::ranges::binary_search(before, number)) blocks.push_back(block(number));
    }
    if (!blocks.empty()) co_await watch(blocks, {From::kEvery, Lane::kBallot});
  }
}

// On busy disks, the news of a takeover takes many seconds to reach everybody.
bool FailureDetector::seems_dead(HostId id, Time time) const {
  return roster_.silence(id, time) > roster_.span(id).fence / 2;
}

bool FailureDetector::is_late(HostId id, Time time) const {
  return time != kLongAgo &&
         roster_.silence(id, time) >= disks_.timers().refresh() + kLate + 3 * disks_.latency();
}

// A host that looks late may be using another slot, or be cut off from the disk that was sampled.
Task<> FailureDetector::follow_late_rings(Time as_of, Lane lane) {
  std::vector<HostId> ids = ids_to_watch();
  std::erase_if(ids, [&](HostId id) { return !is_late(id, as_of); });
  if (ids.empty()) co_return;
  Ranges rings;
  const Reading reading =
      co_await roster_.read(add_rings(rings, disks_.layout(), ids), {From::kSettled, lane});
  note_standstills(reading);
  rings_answered_ = reading.answered();
  rings_followed_ = std::max(rings_followed_, as_of);
}

// Whoever gives a verdict also drains for it, but may die or be cut off before it is done.
Task<> FailureDetector::adopt_stalled_drains() {
  const auto [first, count] = own_block();
  // A dead host's last record says how long a check must be.
  for (HostId id = first; id < first + count; ++id) {
    const Notice notice = roster_.board()[id];
    if ((disks_.all() & ~notice.drained).any() && roster_.record(id).highest < notice.highest)
      co_await roster_.read(Range{disks_.layout().record(id)}, {From::kMajority, Lane::kHint});
  }
  // A check that is in no hurry is slow on a slow disk, and the other watchers would only slow it.
  const Duration grace = 1s + stagger(scheduler_, watchers_, kAdoptInLatencies * disks_.latency());
  for (HostId id = first; id < first + count; ++id) {
    if (!roster_.is_only_a_lost_claim(id)) roster_.drain_if_overdue(id, disks_.all(), grace);
  }
}

}  // namespace tenure
