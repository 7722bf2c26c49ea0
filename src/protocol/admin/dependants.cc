#include "protocol/admin/dependants.h"

#include "base/in_quotes.h"
#include "protocol/roster/rings.h"

namespace tenure {
namespace {

constexpr Duration kLateRenewal = 500ms;

}  // namespace

Task<> Dependants::look() {
  co_await read_pulses(roster_.live_ids());
  for (const HostId id : roster_.live_ids()) {
    if (!depends(id)) continue;
    const Pulse& pulse = roster_.pulse(id);
    const Timers& timers = disks_.timers();
    const Duration interval = std::clamp(pulse.interval, timers.renew, timers.slow_renew());
    seen_[id] = pulse.stamp;
    renewed_twice_by_ =
        std::max(renewed_twice_by_, disks_.scheduler().now() + 2 * interval + kLateRenewal);
  }
}

Task<Chore<>> Dependants::check_none_renews() {
  if (seen_.empty()) co_return {};
  co_await disks_.scheduler().sleep_until(renewed_twice_by_);
  std::vector<HostId> ids;
  for (const auto& [id, stamp] : seen_) ids.insert(ids.end(), id);
  co_await read_pulses(std::move(ids));
  for (const auto& [id, stamp] : seen_) {
    if (!depends(id) || roster_.pulse(id).stamp.count() < stamp.count() + 2) continue;
    co_return setback(Setback::kRefused,
                      fmt::format("host {} lacks another disk and needs the old disk {}, so the "
                                  "repair would get it reset. Mend its paths, or have it leave",
                                  in_quotes(roster_.record(id).host_name), place_));
  }
  co_return {};
}

Task<> Dependants::read_pulses(std::vector<HostId> ids) {
  Ranges rings;
  if (!ids.empty()) co_await roster_.read(add_rings(rings, disks_.layout(), ids), From::kAll);
}

bool Dependants::depends(HostId id) const {
  const Pulse& pulse = roster_.pulse(id);
  const Pulse::Reach reach = pulse.reach.value_or(Pulse::Reach());
  DiskSet used = reach.in_use & reach.answering;
  return used[place_] && !disks_.is_majority(used.reset(place_) & ~pulse.lacks & ~pulse.slow);
}

}  // namespace tenure
