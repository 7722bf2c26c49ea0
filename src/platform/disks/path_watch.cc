#include "platform/disks/path_watch.h"

#include <algorithm>

#include "platform/repeat.h"

namespace tenure {
namespace {

constexpr std::chrono::milliseconds kRecent{300};
// A path counts an error a moment before the thread whose request was refused hears of it.
constexpr std::chrono::milliseconds kTimeToExplain{100};

}  // namespace

PathWatch::PathWatch(std::filesystem::path device, Clock::duration period)
    : device_(std::move(device)) {
  look();
  if (has_paths_) looker_ = repeat_every(period, [this] { fresh(); });
}

PathWatch::Look PathWatch::recent() {
  const std::lock_guard lock(mutex_);
  return Clock::now() - last_->began < kRecent ? last_ : look();
}

PathWatch::Look PathWatch::fresh() {
  const uint64_t too_early = begun_;
  const std::lock_guard lock(mutex_);
  return begun_ > too_early ? last_ : look();
}

// An outage that began after one answer can fail its first paths before the look that follows that
// answer. So the next stretch starts at the look before it.
bool PathWatch::confirm(const View& before, const View& after, bool refused) {
  std::unique_lock lock(mutex_);
  const auto sound = [&] { return has_stood(after, &Run::sound_since); };
  if (!has_stood(after, &Run::up_since) ||
      (!refused && !refusal_.wait_for(lock, kTimeToExplain, sound))) {
    broken_ = true;
  }
  confirmed_ = std::max(confirmed_, refused ? after.number : before.number);
  if (refused) refusal_.notify_all();
  return !broken_;
}

bool PathWatch::has_stood(const View& view, uint64_t Run::* since) const {
  if (view.states.empty()) return !has_paths_;
  return std::ranges::all_of(view.states.all(), [&](const auto& path) {
    return std::ranges::any_of(view.runs, [&](const auto& run) {
      return run.second.lun == path.second.lun && run.second.*since <= confirmed_;
    });
  });
}

PathWatch::Look PathWatch::look() {
  View view{++begun_, Clock::now(), PathStates(device_), {}};
  for (const auto& [path, state] : view.states.all()) {
    has_paths_ = true;
    if (!state.up || !state.accessible) continue;
    Run& run = view.runs[path] = {state.lun, view.number, view.number};
    if (!last_ || !last_->runs.contains(path)) continue;
    const PathStates::State& old = last_->states.all().at(path);
    if (old.controller != state.controller || old.port != state.port ||
        (state.port.empty() && Clock::now() - last_->began >= state.shortest_outage)) {
      continue;
    }
    run.up_since = last_->runs.at(path).up_since;
    if (old.errors == state.errors) run.sound_since = last_->runs.at(path).sound_since;
  }
  return last_ = std::make_shared<const View>(std::move(view));
}

}  // namespace tenure
