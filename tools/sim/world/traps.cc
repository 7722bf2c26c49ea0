#include "sim/world/traps.h"

#include <array>

namespace tenure::sim {

std::string_view name_of(Moment moment) {
  static constexpr std::array kNames{"clock read",   "read sent",  "read served", "write sent",
                                     "write landed", "arm",        "extend",      "disarm",
                                     "join",         "acquire",    "grant",       "release",
                                     "expiry",       "feeder step"};
  return kNames.at(static_cast<size_t>(moment));
}

void Traps::set(HostNumber host, Moment moment, uint32_t nth, Action action) {
  by_host_.at(host).push_back({moment, nth, std::move(action)});
}

void Traps::clear() {
  for (auto& traps : by_host_) traps.clear();
}

void Traps::spring(HostNumber host, Moment moment, DiskNumber disk) {
  // Actions may set more traps, so they run last.
  std::vector<Action> sprung;
  for (Trap& trap : by_host_[host]) {
    if (trap.moment == moment && --trap.left == 0) sprung.push_back(std::move(trap.action));
  }
  if (sprung.empty()) return;
  std::erase_if(by_host_[host], [](const Trap& trap) { return trap.left == 0; });
  for (const Action& action : sprung) action(disk);
}

}  // namespace tenure::sim
