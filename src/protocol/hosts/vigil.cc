#include "protocol/hosts/vigil.h"

#include <algorithm>

#include "protocol/hosts/lookout.h"

namespace tenure {
namespace {

// A wait that has lasted long is likely to last longer, so its polls slow down.
constexpr Duration kQuickestPoll = 1ms;
constexpr Duration kHurriedPoll = 30ms;
constexpr Duration kHurriedFor = 5s;
constexpr Duration kSlowPoll = 250ms;
// Up to this many hosts are polled at those rates, and more share the same budget.
constexpr size_t kHurriedAtOnce = 8;
constexpr size_t kSlowAtOnce = 4;

constexpr Duration kBoardPoll = 100ms;
constexpr Duration kExpectVerdictEarlyBy = 3s;
// A host rests this many times as long as a poll took, so that it backs off under overload.
constexpr int kRestPerPoll = 3;

}  // namespace

Vigil::Watch::Watch(Vigil& vigil, HostId id, bool unhurried)
    : vigil_(vigil),
      id_(id),
      subject_(vigil.subjects_.try_emplace(id, vigil.scheduler_).first->second) {
  const Time now = vigil.scheduler_.now();
  if (subject_.watches++ == 0) subject_.polled = now;
  if (vigil.subjects_.size() == 1) vigil.busy_.notify();
  if (unhurried) return;
  subject_.hurried_at = now;
  vigil.hurry_.notify();
}

Vigil::Watch::~Watch() {
  if (--subject_.watches == 0) vigil_.subjects_.erase(id_);
}

Task<> Vigil::Watch::await_news(Stamp seen, Time deadline) const {
  const Roster& roster = vigil_.roster_;
  co_await subject_.changed.until(
      [&] { return roster.record(id_).stamp > seen || roster.retired(id_, seen.epoch); }, deadline);
}

Task<> Vigil::Watch::await_drain(DiskSet wanted) const {
  subject_.drains |= wanted;
  co_await subject_.changed.until([&] { return (wanted & ~vigil_.roster_.drained(id_)).none(); });
}

Vigil::Vigil(Disks& disks, Roster& roster)
    : disks_(disks),
      roster_(roster),
      scheduler_(disks.scheduler()),
      grace_(150ms + scheduler_.random_up_to(250ms)) {
  tasks_.spawn(relay_news());
  tasks_.spawn(poll_records());
  tasks_.spawn(poll_board());
  tasks_.spawn(stand_in_for_the_lookouts());
}

// Thousands of leases may be waiting, so only those whose host has news are woken.
Task<> Vigil::relay_news() {
  for (;;) {
    co_await roster_.changed().wait();
    for (auto& [id, subject] : subjects_) {
      const Stamp stamp = roster_.record(id).stamp;
      const Notice& notice = roster_.board()[id];
      if (subject.stamp == stamp && subject.notice == notice) continue;
      subject.stamp = stamp;
      subject.notice = notice;
      subject.changed.notify();
    }
  }
}

std::pair<Time, HostId> Vigil::next_poll() const {
  const auto is_hurried = [](const Subject& subject) {
    return subject.polled - kHurriedFor < subject.hurried_at;
  };
  const size_t hurried =
      std::ranges::count_if(subjects_, [&](const auto& s) { return is_hurried(s.second); });
  const auto share = [](size_t count, size_t at_once) {
    return static_cast<int64_t>((count + at_once - 1) / at_once);
  };
  std::pair<Time, HostId> next{kNever, 0};
  for (const auto& [id, subject] : subjects_) {
    if (!roster_.in_use(id)) continue;
    const Duration interval =
        is_hurried(subject)
            ? std::clamp((subject.polled - subject.hurried_at) / 2, kQuickestPoll, kHurriedPoll) *
                  share(hurried, kHurriedAtOnce)
            : kSlowPoll * share(subjects_.size() - hurried, kSlowAtOnce);
    next = std::min(next, {subject.polled + interval, id});
  }
  return next;
}

Task<> Vigil::poll_records() {
  for (;;) {
    co_await busy_.until([this] { return !subjects_.empty(); });
    const auto [due, id] = next_poll();
    const Time now = scheduler_.now();
    if (due > now) {
      co_await hurry_.wait(std::min(due, now + kSlowPoll));
      continue;
    }
    subjects_.at(id).polled = now;
    co_await roster_.read({disks_.layout().record(id)}, From::kOne);
    co_await scheduler_.sleep(std::min(kRestPerPoll * (scheduler_.now() - now), kSlowPoll));
  }
}

// The record says roughly when it was renewed, which we may have seen only much later.
bool Vigil::expects_notice(HostId id, const Subject& subject) const {
  if ((subject.drains & ~roster_.drained(id)).any()) return true;
  const Time soon = scheduler_.now() + kExpectVerdictEarlyBy;
  const Generation fenced = roster_.record(id).renewed + disks_.timers().fence.count();
  return roster_.in_use(id) &&
         (roster_.clock().at(soon) >= fenced || soon >= roster_.verdict_due(id));
}

Task<> Vigil::poll_board() {
  const Layout& layout = disks_.layout();
  for (;;) {
    co_await busy_.until([this] { return !subjects_.empty(); });
    const Time began = scheduler_.now();
    std::optional<Range> pages;
    for (const auto& [id, subject] : subjects_) {
      if (!expects_notice(id, subject)) continue;
      pages =
          Range::between(pages ? pages->first : layout.notice_page(id), layout.notice_page(id) + 1);
    }
    if (pages) co_await roster_.read(*pages, From::kOne);
    const Duration rest = std::min<Duration>(kRestPerPoll * (scheduler_.now() - began), 1s);
    co_await scheduler_.sleep(rest + kBoardPoll);
  }
}

Task<> Vigil::stand_in_for_the_lookouts() {
  for (;;) {
    co_await busy_.until([this] { return !subjects_.empty(); });
    const Time now = scheduler_.now();
    Time next = now + kSlowPoll;
    std::vector<HostId> overdue;
    for (const auto& [id, subject] : subjects_) {
      if (roster_.board().retired_at(id) < now - kDrain - grace_)
        roster_.drain_for(id, subject.drains);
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
