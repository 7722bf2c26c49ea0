#pragma once

// The sections of the report, each from its own file.

#include <vector>

#include "judge/checks/holdings.h"
#include "judge/files/history.h"
#include "judge/files/json_text.h"
#include "judge/files/workload.h"

namespace tenure::judge {

// The count, p50, p99 and worst, in seconds, by nearest rank. Nulls if there are no samples.
Json spread(std::vector<Duration> samples);

Json report_tags(const Workload& workload, const History& history);
Json report_io(const Workload& workload, const History& history);
Json report_failovers(const Workload& workload, const History& history,
                      const std::vector<LeaseLog>& logs);
Json report_restarts(const Workload& workload, const History& history,
                     const std::vector<LeaseLog>& logs);
Json report_release_gaps(const Workload& workload, const std::vector<LeaseLog>& logs);
Json report_handovers(const Workload& workload, const History& history,
                      const std::vector<LeaseLog>& logs);

}  // namespace tenure::judge
