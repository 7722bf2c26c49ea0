#pragma once

// The daemon's metrics. docs/reference/monitoring.md lists them.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/histogram.h"
#include "protocol/vitals.h"
#include "tenure/types.h"

namespace tenure::monitor {

// What the daemon knows, and its node does not.
struct HostFacts {
  std::string name;
  std::string state;
  size_t waiting = 0;
  uint64_t dropped_log_lines = 0;
  bool was_reset = false;
};

// What has been counted since the daemon started.
struct Tallies {
  Histogram renewals;
  uint64_t late_renewals = 0;
  Histogram loop_delay;
  std::map<std::optional<ErrorCode>, Histogram> acquires;  // Grants have no error.
};

struct Figures {
  const HostFacts& host;
  const Tallies& tallies;
  Vitals vitals;
  std::vector<HostStatus> hosts;
  size_t held = 0;
  Time now;
  std::vector<size_t> bad_sectors;
};

std::string as_metrics(const Figures& figures);

}  // namespace tenure::monitor
