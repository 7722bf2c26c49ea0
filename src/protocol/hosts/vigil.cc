#include "protocol/hosts/vigil.h"

#include <algorithm>

#include "protocol/hosts/lookout.h"

namespace tenure {
namespace {

constexpr Duration kQuickestPoll = 5ms;
constexpr Duration kYoung = 5s;
constexpr Duration kYoungPoll = 40ms;
constexpr Duration kSlowestPoll = 250ms;
constexpr Duration kBoardPoll = 100ms;
// A host spends at most this share of its time waiting for polls, so it backs off under overload.
constexpr int kRestPerPoll = 8;

}  // namespace

class Vigil::Watching {
 public:
  Watching(Vigil& vigil, HostId id, DiskSet drains) : vigil_(vigil), id_(id) {
    Watch& watch = vigil.watches_.try_emplace(id, vigil.scheduler_).first->second;
    watch.drains |= drains;
    if (watch.waiters++ > 0) return;
    watch.began = watch.polled = vigil.scheduler_.now();
    vigil.watch_began_.notify();
  }
  Watching(const Watching&) = delete;
Signal& changed() const { return vigil_.watches_.at(id_).changed; }
  ~Watching() {
    if (--vigil_.watches_.at(id_).waiters == 0) vigil_.watches_.erase(id_);
  }

 private:
  Vigil& vigil_;
  HostId id_;
};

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

Task<> Vigil::await_news(HostId id, Stamp seen, Time deadline) {
  const Watching watching(*this, id, {});
  co_await watching.changed().until(
      [&] { return roster_.record(id).stamp > seen || roster_.retired(id, seen.epoch); }, deadline);
}

Task<> Vigil::await_drain(HostId id, DiskSet wanted, Time deadline) {
  const Watching watching(*this, id, wanted);
  co_await watching.changed().until([&] { return (wanted & ~roster_.drained(id)).none(); },
                                   deadline);
}

// Thousands of leases may be waiting, so only those whose host has news are woken.
Task<> Vigil::relay_news() {
  for (;;) {
    co_await roster_.changed().wait();
    for (auto& [id, watch] : watches_) {
      const bool written = std::exchange(watch.stamp, roster_.record(id).stamp) != roster_.record(id).stamp;
      const bool posted = std::exchange(watch.notice, roster_.board()[id]) != roster_.board()[id];
      if (written || posted) watch.changed.notify();
    }
  }
}

// A wait that has lasted long is likely to last longer.
Duration Vigil::poll_interval(HostId id, const Watch& watch) const {
  if (!roster_.in_use(id)) return 1h;
  const Duration age = watch.polled - watch.began;
const Duration interval = age < kYoung ? std::clamp(age / 8, kQuickestPoll, kYoungPoll) : kSlowestPoll;
return interval * static_cast<int64_t>(watches_.size() / 4 + 1);
}

Task<> Vigil::poll_records() {
  for (;;) {
    const auto due = [this](const auto& w) {
      return w.second.polled + poll_interval(w.first, w.second);
    };
    const auto next = std::ranges::min_element(watches_, {}, due);
    const Time now = scheduler_.now();
    if (next == watches_.end() || due(*next) > now) {
      co_await watch_began_.wait(next == watches_.end() ? kNever : std::min(due(*next), now + 1s));
      continue;
    }
    next->second.polled = now;
    co_await roster_.read({disks_.layout().record(next->first)}, From::kOne);
    co_await scheduler_.sleep(std::min(kRestPerPoll * (scheduler_.now() - now), kSlowestPoll));
  }
}

Task<> Vigil::poll_board() {
  const Layout& layout = disks_.layout();
  for (;;) {
    co_await watch_began_.until([this] { return !watches_.empty(); });
    const Time now = scheduler_.now();
    const Range pages = Range::between(layout.notice_page(watches_.begin()->first),
                                       layout.notice_page(watches_.rbegin()->first) + 1);
    co_await roster_.read(pages, From::kOne);
    // A verdict is followed by a drain check, so only the end of that needs a quick eye.
    const bool draining =
        std::ranges::any_of(watches_, [](const auto& w) { return w.second.drains.any(); });
    const Duration rest = std::min<Duration>(kRestPerPoll * (scheduler_.now() - now), 1s);
    co_await scheduler_.sleep(rest + (draining ? kBoardPoll : kSlowestPoll));
  }
}

Task<> Vigil::stand_in_for_the_lookouts() {
  for (;;) {
    const Time now = scheduler_.now();
    Time next = watches_.empty() ? kNever : now + kSlowestPoll;
    std::vector<HostId> overdue;
    for (const auto& [id, watch] : watches_) {
      if (roster_.board().retired_at(id) < now - kDrain - grace_)
        roster_.drain_for(id, watch.drains);
      const Time due = roster_.verdict_due(id);
      if (due <= now - grace_) overdue.push_back(id);
      if (due > now - grace_ && due != kNever) next = std::min(next, due + grace_);
    }
    if (!overdue.empty()) {
      scheduler_.reached("vigil: judged for itself");
      co_await roster_.read(disks_.layout().board(), From::kOne);
      co_await judge_due(disks_, roster_, overdue);
    }
    co_await watch_began_.wait(next);
  }
}

}  // namespace tenure
