#include "protocol/requests/silences.h"

#include "base/lateness.h"
#include "protocol/roster/rings.h"

namespace tenure {
namespace {

// A refusal is worth more on time than with this detail.
constexpr Duration kPatience = 250ms;
constexpr size_t kMostReadAtOnce = 16;
// The refusals of a dead host's many leases share one read.
constexpr Duration kReadLasts = 1s;

}  // namespace

std::optional<Silence> silence_after(Duration since_renewal, const Timers& timers) {
  if (!is_late(to_seconds(since_renewal), to_seconds(timers.slow_renew()))) return std::nullopt;
  return Silence{since_renewal,
                 std::max(timers.span().fence_with_drift() + timers.drain - since_renewal, 0us)};
}

Silences::Silences(Disks& disks, Roster& roster) : disks_(disks), roster_(roster) {}

Task<std::optional<Silence>> Silences::of(Holder host) {
  if (roster_.retired(host.id, host.epoch) || !as_last_seen(host.id)) co_return std::nullopt;
  const auto is_fresh = [&] {
    return read_at_.contains(host.id) && scheduler_.now() < read_at_[host.id] + kReadLasts;
  };
  if (!is_fresh() && disks_.latency() < kPatience && scheduler_.now() >= skips_until_) {
    wanted_.insert(host.id);
    co_await with_deadline(scheduler_, scheduler_.now() + kPatience, reads_.next());
  }
  co_return is_fresh() ? as_last_seen(host.id) : std::nullopt;
}

std::optional<Silence> Silences::as_last_seen(HostId id) const {
  return silence_after(roster_.silence(id, scheduler_.now()),
                       disks_.timers().with(roster_.span(id)));
}

// The sample that a failure detector takes clears most hosts. The rest may lack that one disk.
Task<bool> Silences::read_rings() {
  std::vector<HostId> ids(wanted_.begin(), wanted_.end());
  wanted_.clear();
  // The losers of a storm all give up together, each with a refusal for every winner.
  if (ids.size() > kMostReadAtOnce) skips_until_ = scheduler_.now() + kReadLasts;
  if (ids.empty() || ids.size() > kMostReadAtOnce) co_return true;
  Ranges sample;
  co_await roster_.read(add_rings(sample, disks_.layout(), ids, 1), {From::kOne, Lane::kHint});
  std::erase_if(ids, [this](HostId id) { return !as_last_seen(id); });
  if (ids.empty()) co_return true;
  Ranges rings;
  const Reading reading =
      co_await roster_.read(add_rings(rings, disks_.layout(), ids), {From::kMajority, Lane::kHint});
  for (const HostId id : ids) read_at_[id] = reading.started();
  co_return true;
}

}  // namespace tenure
