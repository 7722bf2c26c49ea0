#include "daemon/restart/moves.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstdlib>
#include <sstream>

namespace tenure {
namespace {

constexpr Duration kPatience = 3s;

struct Place {
  HostId id = 0;
  Stamp pulse;
  uint32_t copy = 0;
  Route route;
};

std::string variable_for(size_t place) { return fmt::format("TENURE_PLACE_{}", place); }

// A daemon that has renewed nothing there, or is of 0.2, gives pulse 0.
Place described(size_t place) {
  const char* const text = std::getenv(variable_for(place).c_str());
  std::istringstream fields(text != nullptr ? text : "");
  Place old;
  fields >> old.id >> old.pulse.epoch >> old.pulse.version >> old.copy;
  fields.ignore();
  for (std::string target; std::getline(fields, target, '\t');) old.route.push_back(target);
  return old;
}

// Unset if the ring cannot be read.
Task<std::optional<bool>> has_pulse(Disks& disks, size_t place, HostId id, Stamp pulse) {
  for (size_t slot = 0; slot < Layout::kPulseSlots; ++slot) {
    const SectorNo address = disks.layout().pulse(id, slot);
    const Buffer read = co_await disks[place].read(Range{address}, Lane::kUrgent);
    if (!read) co_return std::nullopt;
    const SectorView sector = sector_at(*read, 0);
    if (is_intact(sector, disks.cluster().id, address) && stamp_of(sector) >= pulse) co_return true;
  }
  co_return false;
}

}  // namespace

std::vector<std::string> describe_places(const Vitals& vitals, const std::vector<Route>& routes) {
  std::vector<std::string> variables;
  for (size_t place = 0; place < vitals.disks.size(); ++place) {
    const Vitals::Disk& disk = vitals.disks[place];
    variables.push_back(fmt::format("{}={} {} {} {} {}", variable_for(place), vitals.id,
                                    vitals.epoch, disk.pulse, disk.pulse_copy,
                                    fmt::join(routes.at(place), "\t")));
  }
  return variables;
}

Task<Result<>> check_moves(Disks& disks, std::vector<Route> routes) {
  const Time deadline = disks.scheduler().now() + kPatience;
  for (const size_t place : places_in(disks.usable())) {
    const Place old = described(place);
    const bool has_moved = std::ranges::find_first_of(old.route, routes[place]) == old.route.end();
    if (!has_moved || old.pulse.version == 0 || old.copy != disks[place].label().copy) continue;
    const auto answer = co_await with_deadline(disks.scheduler(), deadline,
                                               has_pulse(disks, place, old.id, old.pulse));
    const std::optional<bool> has = answer.value_or(std::nullopt);
    const std::string address = disks[place].disk().address();
    if (!has) co_return failure("disk {} ({}) cannot be read at its new address", place, address);
    if (*has) continue;
    co_return failure(
        "disk {0} ({1}) lacks this host's last renewal, so it is a copy. To use it, move every "
        "image off the old array, zero the copy, reload, and run `tenure disk repair {0} "
        "--vacated`",
        place, address);
  }
  co_return {};
}

}  // namespace tenure
