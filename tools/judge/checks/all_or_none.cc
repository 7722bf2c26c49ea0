#include "judge/checks/all_or_none.h"

#include <algorithm>
#include <map>
#include <tuple>

namespace tenure::judge {

std::vector<std::string> find_partial_grants(const History& history, const Workload& workload) {
  struct Tally {
    size_t granted = 0;
    size_t refused = 0;
  };
  std::map<std::tuple<Line, HostNumber, Boot>, Tally> calls;
  for (const ResultRecord& result : history.results) {
    const Event* event = workload.event_at(result.line);
    if (event == nullptr || !event->together) continue;
    Tally& tally = calls[{result.line, result.host, result.boot}];
    ++(result.outcome == Outcome::kGranted ? tally.granted : tally.refused);
  }

  std::vector<std::string> partial;
  for (const auto& [call, tally] : calls) {
    const auto [line, host, boot] = call;
    const size_t asked = workload.event_at(line)->leases.size();
    if (tally.granted == 0 || tally.granted == asked) continue;
    // A client can die halfway through recording its results.
    const bool went_down = std::ranges::any_of(history.downs, [&](const DownRecord& down) {
      return down.host == host && down.boot == boot && down.why != Why::kStopped;
    });
    if (tally.refused == 0 && went_down) continue;
    partial.push_back(fmt::format("line {}: host {} was granted {} of its {} leases", line, host,
                                  tally.granted, asked));
  }
  return partial;
}

}  // namespace tenure::judge
