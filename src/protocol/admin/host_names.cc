#include "protocol/admin/host_names.h"

#include <fmt/ranges.h>

#include "base/in_quotes.h"

namespace tenure {

std::string names_of(const Roster& roster, const std::vector<HostId>& ids, size_t most) {
  std::vector<std::string> names;
  for (const HostId id : std::span(ids).first(std::min(ids.size(), most))) {
    names.push_back(roster.in_use(id) ? in_quotes(roster.record(id).host_name)
                                      : fmt::format("a host that claims ID {}", id));
  }
  if (ids.size() > most) names.push_back(fmt::format("and {} more", ids.size() - most));
  return fmt::format("{}", fmt::join(names, ", "));
}

std::vector<HostId> hosts_of_a_lower_level(const Roster& roster) {
  std::vector<HostId> older = roster.live_ids();
  std::erase_if(older, [&](HostId id) {
    const Pulse& pulse = roster.pulse(id);
    return pulse.level >= kFeatureLevel || pulse.stamp.incarnation() != roster.incarnation(id);
  });
  return older;
}

}  // namespace tenure
