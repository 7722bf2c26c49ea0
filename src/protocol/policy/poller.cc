#include "protocol/policy/poller.h"

#include <algorithm>

#include "base/backoff.h"
#include "protocol/roster/rings.h"
#include "protocol/roster/verdicts.h"

namespace tenure {
namespace {

// A wait that has lasted long is likely to last longer, so its polls slow down.
constexpr Duration kQuickestPoll = 1ms;
constexpr Duration kSteadyPoll = 10ms;
constexpr Duration kHurriedPoll = 30ms;
constexpr Duration kHurriedFor = 5s;
constexpr Duration kSlowPoll = 250ms;
constexpr Duration kSlowestPoll = 700ms;
constexpr int kRestInLatencies = 8;
constexpr Duration kSlowestQuietPoll = 1500ms;
// Up to this many hosts are polled at those rates, and more share the same budget.
constexpr size_t kHurriedAtOnce = 8;
constexpr size_t kSlowAtOnce = 4;
// The quickest disk may be one that the host cannot write to.
constexpr uint64_t kMajorityOneIn = 4;
constexpr Duration kLate = 2s;
// Lets the lookouts go first, and then one waiter before the others.
constexpr Duration kLeastGrace = 150ms;
constexpr Duration kGraceSpread = 250ms;
constexpr int kGraceInLatencies = 6;
constexpr Duration kBoardPoll = 100ms;
constexpr Duration kCheckEvery = 1s;
constexpr Duration kExpectVerdictEarlyBy = 3s;
// The last pulses of hosts that die together are up to a renewal apart.
constexpr Duration kVerdictsSpread = 1500ms;

}  // namespace

Poller::Watch::Watch(Poller& poller, HostId id, Pace pace)
    : poller_(poller),
      id_(id),
      subject_(poller.subjects_.try_emplace(id, poller.scheduler_).first->second) {
  const Time now = poller.scheduler_.now();
  if (subject_.watches++ == 0) subject_.polled = now;
  if (poller.subjects_.size() == 1) poller.busy_.notify();
  poller.check_if_due(id, subject_);
  subject_.keenest = std::min(subject_.keenest, pace);
  if (pace > Pace::kSteady) return;
  poller.hurried_.insert(id);
  subject_.hurried_at = now;
  subject_.least_interval = pace == Pace::kQuick ? kQuickestPoll : kSteadyPoll;
  poller.hurry_.notify();
}

Poller::Watch::~Watch() {
  if (--subject_.watches > 0) return;
  poller_.subjects_.erase(id_);
  poller_.hurried_.erase(id_);
  poller_.due_.erase(id_);
}

Task<> Poller::Watch::await_news(Stamp seen, Time deadline) const {
  const Roster& roster = poller_.roster_;
  co_await subject_.changed.until(
      [&] { return roster.record(id_).stamp > seen || roster.retired(id_, seen.epoch); }, deadline);
}

Task<> Poller::Watch::await_drain(DiskSet wanted) const {
  subject_.drains |= wanted;
  Roster& roster = poller_.roster_;
  roster.drain_where_some_cannot(id_, wanted);
  poller_.check_if_due(id_, subject_);
  // A drain check that this host makes for another reason counts too, and brings no news.
  while ((wanted & ~roster.drained(id_)).any())
    co_await subject_.changed.wait(poller_.scheduler_.now() + kBoardPoll);
}

Poller::Poller(Disks& disks, Roster& roster)
    : disks_(disks),
      roster_(roster),
      scheduler_(disks.scheduler()),
      turn_(stagger(scheduler_, roster.size(), 1s)),
      survey_after_(disks.timers().fence * 2 / 3 +
                    scheduler_.random_up_to(disks.timers().fence / 6)) {
  roster.on_news([this](HostId id) {
    if (const auto found = subjects_.find(id); found != subjects_.end())
      found->second.changed.notify();
  });
  tasks_.spawn(poll_hurried());
  tasks_.spawn(poll_the_rest());
  tasks_.spawn(poll_board());
  tasks_.spawn(stand_in_for_the_lookouts());
}

Poller::~Poller() {
  roster_.on_news([](HostId) {});
}

Task<> Poller::poll(HostId id) {
  Subject& subject = subjects_.at(id);
  subject.polled = scheduler_.now();
  if (!roster_.in_use(id)) co_return;
  const SectorNo sector = disks_.layout().record(id);
  if (++subject.polls % kMajorityOneIn != 0) {
    const Reading reading = co_await roster_.read(sector, {From::kOne, Lane::kHint});
    if (reading.at_least(sector, roster_.record(id).stamp).any()) co_return;
  }
  co_await roster_.read(sector, {From::kMajority, Lane::kHint});
}

Duration Poller::Subject::interval() const {
  const Duration waited = polled - hurried_at;
  return std::clamp(waited / 2, least_interval, std::clamp(waited / 32, kSteadyPoll, kHurriedPoll));
}

Task<> Poller::poll_hurried() {
  for (;;) {
    const Time now = scheduler_.now();
    std::erase_if(hurried_,
                  [&](HostId id) { return subjects_.at(id).hurried_at < now - kHurriedFor; });
    const auto share =
        static_cast<int64_t>((hurried_.size() + kHurriedAtOnce - 1) / kHurriedAtOnce);
    std::pair<Time, HostId> next{kNever, 0};
    for (const HostId id : hurried_) {
      const Subject& subject = subjects_.at(id);

      next = std::min(next, {subject.polled + share * subject.interval(), id});
    }
    if (next.first > now) {
      co_await hurry_.wait(next.first);
    } else {
      co_await poll(next.second);
    }
  }
}

bool Poller::is_late(HostId id, Time time) const {
  return roster_.silence(id, time) > disks_.timers().refresh() + kLate;
}

// How old the last poll of the host's pulse found it.
Duration Poller::silence_seen(HostId id) const {
  const auto found = subjects_.find(id);
  if (found == subjects_.end() || found->second.pulse_read == kLongAgo) return 0us;
  return roster_.silence(id, found->second.pulse_read);
}

// A host that does not renew is unlikely to release, and a whole fleet may be polling it.
bool Poller::is_quiet(HostId id) const {
  return roster_.are_many() && silence_seen(id) > disks_.timers().slow_renew() + kLate;
}

bool Poller::is_silent(HostId id) const {
  return silence_seen(id) > std::max(disks_.timers().refresh() + kLate, disks_.timers().fence / 2);
}

// Thousands of bids may ask together.
const std::vector<HostId>& Poller::renewing_ids() {
  if (scheduler_.now() > renewing_as_of_ + kSteadyPoll) {
    renewing_as_of_ = scheduler_.now();
    renewing_ = roster_.live_ids();
    std::erase_if(renewing_, [this](HostId id) { return is_silent(id); });
  }
  return renewing_;
}

bool Poller::are_many_due() const { return due_.size() > kSlowAtOnce && roster_.are_many(); }

Task<> Poller::await_other_verdicts() {
  const Time now = scheduler_.now();
  if (now > verdicts_end_ + kExpectVerdictEarlyBy && are_many_due())
    verdicts_end_ = now + kVerdictsSpread;
  if (now < verdicts_end_) co_await verdicts_came_.wait(verdicts_end_);
}

// The hosts that some request here was first in line for, those that the last survey found late,
// and by turns a few of the others. After a takeover, the whole fleet may wait for all the winners.
std::vector<HostId> Poller::next_to_poll(HostId& last_by_turn) {
  std::vector<HostId> ids;
  std::vector<HostId> others;
  for (auto& [id, subject] : subjects_) {
    subject.by_turns = false;
    if (!roster_.in_use(id)) continue;
    (subject.keenest < Pace::kSlow || is_late(id, surveyed_) ? ids : others).push_back(id);
  }
  const bool by_turns = others.size() > kSlowAtOnce;
  std::ranges::rotate(others, std::ranges::upper_bound(others, last_by_turn));
  for (size_t turns = 0; const HostId id : others) {
    Subject& subject = subjects_.at(id);
    subject.by_turns = by_turns;
    if (turns >= kSlowAtOnce) continue;
    turns += by_turns && subject.keenest == Pace::kAmongMany ? kSlowAtOnce : 1;
    ids.push_back(last_by_turn = id);
  }
  std::ranges::sort(ids);
  return ids;
}

// The turns may come round too seldom to show that a host lives. So before any of those hosts could
// fall due, one read takes in all their pulses.
Task<> Poller::survey_pulses_if_old() {
  const Time now = scheduler_.now();
  std::vector<HostId> ids;
  for (const auto& [id, subject] : subjects_) {
    if (subject.by_turns) ids.push_back(id);
  }
  const auto is_old = [&](HostId id) { return roster_.silence(id, now) > survey_after_; };
  if (std::ranges::none_of(ids, is_old)) co_return;
  scheduler_.reached("poller: surveyed the pulses");
  Ranges pulses;
  co_await roster_.read(add_rings(pulses, disks_.layout(), ids, 1), {From::kOne, Lane::kHint});
  surveyed_ = now;
}

// One read serves all the hosts, so a standby for the whole fleet hears as soon as any waiter.
Task<> Poller::poll_the_rest() {
  Duration rest = kSlowPoll;
  HostId last_by_turn = 0;
  for (uint64_t round = scheduler_.random();; ++round) {
    co_await busy_.until([this] { return !subjects_.empty(); });
    co_await scheduler_.sleep(rest);
    const bool thorough = round % kMajorityOneIn == 0;
    std::vector<HostId> ids = next_to_poll(last_by_turn);
    // When many hosts die together, their waiters must not all keep reading all their sectors.
    const bool are_many = ids.size() > kSlowAtOnce;
    std::erase_if(ids, [&](HostId id) {
      const Time read = subjects_.at(id).pulse_read;
      return are_many && read > scheduler_.now() - disks_.timers().refresh() && is_silent(id);
    });
    std::vector<HostId> changing = ids;
    std::erase_if(changing, [&](HostId id) {
      return hurried_.contains(id) ||
             (!thorough && (are_many ? is_late(id, scheduler_.now()) : is_quiet(id)));
    });
    Ranges ranges;
    add_records(ranges, disks_.layout(), changing);
    const size_t requests = std::max<size_t>(ranges.size(), ranges.sectors() / IoQueue::cost_of(1));
    rest = std::clamp<Duration>(requests * kSlowPoll / kSlowAtOnce, kSlowPoll, kSlowestPoll);
    const bool are_quiet =
        !ids.empty() && std::ranges::all_of(ids, [this](HostId id) { return is_quiet(id); });
    if (are_quiet) rest = std::clamp(kRestInLatencies * disks_.latency(), rest, kSlowestQuietPoll);
    // The pulses start this host's own clocks, in case the lookouts have died too.
    const bool seldom = subjects_.size() > kSlowAtOnce || are_quiet;
    if (round % (seldom ? kMajorityOneIn : 2) != 1) ids.clear();
    const Time began = scheduler_.now();
    // A last pulse may be in the second slot. Waiters that missed it would all judge too early.
    const bool has_stopped = std::ranges::any_of(ids, [this](HostId id) { return is_silent(id); });
    add_rings(ranges, disks_.layout(), ids, has_stopped ? 2 : 1);
    if (ranges.size() > 0)
      co_await roster_.read(ranges, {thorough ? From::kMajority : From::kOne, Lane::kHint});
    for (const HostId id : ids) {
      if (subjects_.contains(id)) subjects_.at(id).pulse_read = began;
    }
    co_await survey_pulses_if_old();
  }
}

// A pulse says roughly when it was sent, which we may have seen only much later.
void Poller::check_if_due(HostId id, const Subject& subject) {
  const Time soon = scheduler_.now() + kExpectVerdictEarlyBy;
  // A record that is newer than the last pulse seen shows that we have only missed the others.
  const bool missed = roster_.record(id).renewed > roster_.pulse(id).clock;
  const bool silent = roster_.silence(id, soon) >= roster_.span(id).fence ||
                      roster_.pulse(id).obeys_an_order() ||
                      (!missed && soon >= roster_.verdict_due(id));
  if ((roster_.in_use(id) && silent && !subject.by_turns) ||
      (subject.drains & ~roster_.drained(id)).any()) {
    if (due_.insert(id).second) fell_due_.notify();
  } else {
    due_.erase(id);
  }
}

Task<> Poller::poll_board() {
  const Layout& layout = disks_.layout();
  for (Time checked = kLongAgo;;) {
    co_await busy_.until([this] { return !subjects_.empty(); });
    const Time began = scheduler_.now();
    if (began >= checked + kCheckEvery) {
      for (const auto& [id, subject] : subjects_) check_if_due(id, subject);
      checked = began;
    }
    if (due_.empty()) {
      co_await fell_due_.wait(checked + kCheckEvery);
      continue;
    }
    Ranges pages;
    add_notices(pages, layout, std::vector(due_.begin(), due_.end()));
    co_await roster_.read(pages, {From::kOne, Lane::kUrgent});
    if (scheduler_.now() < verdicts_end_ &&
        std::ranges::none_of(due_, [this](HostId id) { return roster_.in_use(id); })) {
      verdicts_end_ = scheduler_.now();
      verdicts_came_.notify();
    }
    // A whole fleet of waiters must leave a slow disk some time for the verdict itself.
    const Duration least = are_many_due() ? kSlowPoll : kBoardPoll;
    co_await scheduler_.sleep(std::clamp(disks_.latency_in_a_crowd(), least, kSlowPoll));
  }
}

// On slow disks or with many deaths the lookouts need longer, and so does the first waiter.
Duration Poller::grace() const {
  const Duration slowness = std::max(kGraceInLatencies * disks_.latency_in_a_crowd(),
                                     are_many_due() ? kVerdictsSpread / 2 : 0us);
  return kLeastGrace + slowness +
         std::chrono::duration_cast<Duration>((kGraceSpread + 2 * slowness) * to_seconds(turn_));
}

Task<> Poller::stand_in_for_the_lookouts() {
  for (;;) {
    co_await fell_due_.until([this] { return !due_.empty(); });
    const Time now = scheduler_.now();
    const Duration grace = this->grace();
    Time next = now + kSlowPoll;
    std::vector<HostId> overdue;
    const Lane lane = roster_.are_many() ? Lane::kBallot : Lane::kUrgent;
    for (const HostId id : due_) {
      roster_.drain_if_overdue(id, subjects_.at(id).drains, grace, lane);
      const Time due = roster_.verdict_due(id);
      if (due <= now - grace) overdue.push_back(id);
      if (due > now - grace && due != kNever) next = std::min(next, due + grace);
    }
    if (!overdue.empty()) {
      scheduler_.reached("poller: judged for itself");
      co_await judge_due(disks_, roster_, overdue);
    }
    co_await scheduler_.sleep_until(next);
  }
}

}  // namespace tenure
