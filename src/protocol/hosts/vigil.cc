#include "protocol/hosts/vigil.h"

#include <algorithm>

#include "protocol/hosts/verdicts.h"

namespace tenure {
namespace {

// A wait that has lasted long is likely to last longer, so its polls slow down.
constexpr Duration kQuickestPoll = 1ms;
constexpr Duration kSteadyPoll = 10ms;
constexpr Duration kHurriedPoll = 30ms;
constexpr Duration kHurriedFor = 5s;
constexpr Duration kSlowPoll = 250ms;
// Up to this many hosts are polled at those rates, and more share the same budget.
constexpr size_t kHurriedAtOnce = 8;
constexpr size_t kSlowAtOnce = 4;

constexpr Duration kBoardPoll = 100ms;
constexpr Duration kCheckEvery = 1s;
constexpr Duration kExpectVerdictEarlyBy = 3s;
// A host rests this many times as long as a poll took, so that it backs off under overload.
constexpr int kRestPerPoll = 3;

}  // namespace

Vigil::Watch::Watch(Vigil& vigil, HostId id, Pace pace)
    : vigil_(vigil),
      id_(id),
      subject_(vigil.subjects_.try_emplace(id, vigil.scheduler_).first->second) {
  const Time now = vigil.scheduler_.now();
  if (subject_.watches++ == 0) subject_.polled = now;
  if (vigil.subjects_.size() == 1) vigil.busy_.notify();
  vigil.check_if_due(id, subject_);
  if (pace == Pace::kSlow) return;
  vigil.hurried_.insert(id);
  subject_.hurried_at = now;
  subject_.least_interval = pace == Pace::kQuick ? kQuickestPoll : kSteadyPoll;
  vigil.hurry_.notify();
}

Vigil::Watch::~Watch() {
  if (--subject_.watches > 0) return;
  vigil_.subjects_.erase(id_);
  vigil_.hurried_.erase(id_);
  vigil_.due_.erase(id_);
}

Task<> Vigil::Watch::await_news(Stamp seen, Time deadline) const {
  const Roster& roster = vigil_.roster_;
  co_await subject_.changed.until(
      [&] { return roster.record(id_).stamp > seen || roster.retired(id_, seen.epoch); }, deadline);
}

Task<> Vigil::Watch::await_drain(DiskSet wanted) const {
  subject_.drains |= wanted;
  vigil_.check_if_due(id_, subject_);
  // A drain check that this host makes for another reason counts too, and brings no news.
  while ((wanted & ~vigil_.roster_.drained(id_)).any())
    co_await subject_.changed.wait(vigil_.scheduler_.now() + kBoardPoll);
}

Vigil::Vigil(Disks& disks, Roster& roster)
    : disks_(disks),
      roster_(roster),
      scheduler_(disks.scheduler()),
      grace_(150ms + scheduler_.random_up_to(250ms)) {
  roster.on_news([this](HostId id) {
    if (const auto found = subjects_.find(id); found != subjects_.end())
      found->second.changed.notify();
  });
  tasks_.spawn(poll_hurried());
  tasks_.spawn(poll_the_rest());
  tasks_.spawn(poll_board());
  tasks_.spawn(stand_in_for_the_lookouts());
}

Vigil::~Vigil() {
  roster_.on_news([](HostId) {});
}

Task<Duration> Vigil::poll(HostId id) {
  const Time now = subjects_.at(id).polled = scheduler_.now();
  if (!roster_.in_use(id)) co_return 0us;
  const SectorNo sector = disks_.layout().record(id);
  const Reading reading = co_await roster_.read({sector}, From::kOne);
  // The quickest disk may be one that the host cannot write to.
  if (reading.at_least(sector, roster_.record(id).stamp).none())
    co_await roster_.read({sector}, From::kMajority);
  co_return std::min(kRestPerPoll * (scheduler_.now() - now), kSlowPoll);
}

Duration Vigil::Subject::interval() const {
  const Duration waited = polled - hurried_at;
  return std::clamp(waited / 2, least_interval, std::clamp(waited / 32, kSteadyPoll, kHurriedPoll));
}

Task<> Vigil::poll_hurried() {
  for (Time rested = kLongAgo;;) {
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
    if (const Time due = std::max(next.first, rested); due > now) {
      co_await hurry_.wait(due);
      continue;
    }
    const Duration rest = co_await poll(next.second);
    rested = scheduler_.now() + rest;
  }
}

Task<> Vigil::poll_the_rest() {
  for (HostId last = 0;;) {
    co_await busy_.until([this] { return !subjects_.empty(); });
    co_await scheduler_.sleep(kSlowPoll /
                              static_cast<int64_t>(std::min(subjects_.size(), kSlowAtOnce)));
    if (subjects_.empty()) continue;
    const auto next = subjects_.upper_bound(last);
    last = (next != subjects_.end() ? next : subjects_.begin())->first;
    if (!hurried_.contains(last)) co_await scheduler_.sleep(co_await poll(last));
  }
}

// The record says roughly when it was renewed, which we may have seen only much later.
void Vigil::check_if_due(HostId id, const Subject& subject) {
  const Time soon = scheduler_.now() + kExpectVerdictEarlyBy;
  const Generation fenced = roster_.record(id).renewed + disks_.timers().fence.count();
  const bool silent = roster_.clock().at(soon) >= fenced || soon >= roster_.verdict_due(id);
  if ((roster_.in_use(id) && silent) || (subject.drains & ~roster_.drained(id)).any()) {
    if (due_.insert(id).second) fell_due_.notify();
  } else {
    due_.erase(id);
  }
}

Task<> Vigil::poll_board() {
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
    co_await roster_.read(
        Range::between(layout.notice_page(*due_.begin()), layout.notice_page(*due_.rbegin()) + 1),
        From::kOne);
    const Duration rest = std::min<Duration>(kRestPerPoll * (scheduler_.now() - began), 1s);
    co_await scheduler_.sleep(rest + kBoardPoll);
  }
}

Task<> Vigil::stand_in_for_the_lookouts() {
  for (;;) {
    co_await fell_due_.until([this] { return !due_.empty(); });
    const Time now = scheduler_.now();
    Time next = now + kSlowPoll;
    std::vector<HostId> overdue;
    for (const HostId id : due_) {
      if (roster_.board().retired_at(id) < now - kDrain - grace_)
        roster_.drain_for(id, subjects_.at(id).drains);
      const Time due = roster_.verdict_due(id);
      if (due <= now - grace_) overdue.push_back(id);
      if (due > now - grace_ && due != kNever) next = std::min(next, due + grace_);
    }
    if (!overdue.empty()) {
      scheduler_.reached("vigil: judged for itself");
      co_await roster_.read(disks_.layout().board(), From::kOne);
      co_await judge_due(disks_, roster_, overdue);
    }
    co_await scheduler_.sleep_until(next);
  }
}

}  // namespace tenure
