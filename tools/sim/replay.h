#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "judge/files/history.h"
#include "judge/files/workload.h"
#include "sim/world/context.h"

namespace tenure::sim {

struct Replayed {
  judge::History history;
  // What the simulator's own checks found. The first of them ends the run.
  std::vector<std::string> failures;
};

// Runs a workload as the lab would, in virtual time. Fails if it cannot be run.
// With `luns`, its disks are block devices, whose kernel keeps an aborted write for 5 s.
Result<Replayed> replay(const judge::Workload& workload, Tracing tracing = {}, bool luns = false);

}  // namespace tenure::sim
