#pragma once

// The figures of a run. docs/dev/workloads.md lists the fields.

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "judge/checks/checker.h"
#include "judge/files/history.h"
#include "judge/files/workload.h"

namespace tenure::judge {

// The contents of report.json. Callers may add fields of their own.
using Report = nlohmann::ordered_json;

Report make_report(const Workload& workload, const History& history, const Verdict& verdict);

// For people: the main figures, without the verdict.
std::string summarize(const Report& report);

}  // namespace tenure::judge
