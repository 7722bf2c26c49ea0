#pragma once

// Turns a history into a chart. Hosts and leases get a row each while they are few. Otherwise those
// to which the same things happened share one, so the chart's size does not grow with the cluster.

#include <optional>
#include <string>
#include <vector>

#include "judge/checks/checker.h"
#include "judge/timeline/chart.h"

namespace tenure::judge::timeline {

struct Options {
  std::optional<Duration> from;
  std::optional<Duration> to;
  // If there are any, only these get rows.
  std::vector<HostNumber> hosts;
  std::vector<std::string> leases;
};

// Without the workload, a fault is drawn only as far as its record tells. Without a verdict, the
// chart says that the history is not whole.
Result<Chart> chart_of(const History& history, const Workload* workload, const Verdict* verdict,
                       const Options& options = {});

}  // namespace tenure::judge::timeline
