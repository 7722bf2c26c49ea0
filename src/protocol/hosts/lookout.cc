#include "protocol/hosts/lookout.h"

#include <algorithm>

#include "protocol/hosts/verdicts.h"

namespace tenure {
namespace {

constexpr Duration kShortestPeriod = 250ms;
// Doors show only claims that failed, which are in no hurry.
constexpr uint64_t kSurveyOneIn = 32;

}  // namespace

Lookout::Lookout(Disks& disks, Roster& roster, HostId own_id)
    : disks_(disks), roster_(roster), scheduler_(disks.scheduler()), own_id_(own_id) {
  tasks_.spawn(run());
}

Lookout::Duty Lookout::duty() const {
  const Duration fence = disks_.timers().fence_with_drift();
  const int64_t samples = kSamplesPerSecond * fence / 1s;
  const std::vector<HostId>& live = roster_.live_ids();
  const int64_t hosts = std::ssize(live);
  const int64_t rank = std::ranges::lower_bound(live, own_id_) - live.begin();
  // A power of two changes seldom as hosts come and go, and keeps the old samples in step.
  const auto each = static_cast<uint64_t>((samples - 1) / std::max<int64_t>(hosts, 1) + 1);
  const uint64_t per_fence =
      std::bit_floor(std::min<uint64_t>(each * 3 / 2, fence / kShortestPeriod));
  return {fence / static_cast<int64_t>(per_fence), rank < samples};
}

Task<> Lookout::run() {
  Duration spread_over = duty().period;
  Time next = scheduler_.now() + scheduler_.random_up_to(spread_over);
  for (;;) {
    co_await scheduler_.sleep_until(next);
    const Time sampled = scheduler_.now();
    // A host that is off duty still looks now and then, in case those on duty have died.
    const bool looks = duty().on || scheduler_.random() % kSurveyOneIn == 0;
    if (looks) co_await sample();
    const Duration period = duty().period;
    next += period * ((scheduler_.now() - next) / period + 1);
    // Hosts that boot together first see a small cluster, and their phases would stay bunched.
    if (period > spread_over) {
      spread_over = period;
      next = scheduler_.now() + scheduler_.random_up_to(period);
    }
    if (looks) co_await judge_due_before(next, sampled);
  }
}

Task<> Lookout::sample() {
  if (scheduler_.random() % kSurveyOneIn == 0) {
    judge(disks_, roster_, co_await roster_.read(disks_.layout().survey(), From::kSettled));
  } else {
    co_await roster_.read(disks_.layout().table(), From::kOne);
  }
  roster_.board().mend();
  adopt_stalled_drains();
}

// Follows up the IDs that this sample found unchanged.
Task<> Lookout::judge_due_before(Time limit, Time sampled) {
  const Time now = scheduler_.now();
  std::vector<HostId> suspects;
  for (HostId id = 1; id <= roster_.size(); ++id) {
    // A verdict due much later is another host's, which will have looked more recently by then.
    if (roster_.silent_since(id) >= sampled || id == own_id_) continue;
    if (roster_.verdict_due(id) < std::min(limit, now + 2s)) suspects.push_back(id);
  }
  std::ranges::sort(suspects, {}, [this](HostId id) { return roster_.verdict_due(id); });
  Time judged = kLongAgo;
  for (const HostId id : suspects) {
    const Time due = roster_.verdict_due(id);
    if (due <= judged || due >= limit) continue;
    co_await scheduler_.sleep_until(due);
    judged = scheduler_.now();
    co_await judge_due(disks_, roster_, suspects);
  }
}

// Whoever gives a verdict also drains for it, but may die or be cut off before it is done.
void Lookout::adopt_stalled_drains() {
  const Time long_enough = scheduler_.now() - kDrain - 1s;
  for (HostId id = 1; id <= roster_.size(); ++id) {
    if (roster_.board().retired_at(id) < long_enough) roster_.drain_for(id, disks_.all());
  }
}

}  // namespace tenure
