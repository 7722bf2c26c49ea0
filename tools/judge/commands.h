#pragma once

#include <filesystem>

#include "judge/files/history.h"
#include "judge/files/workload.h"

namespace CLI {
class App;
}

namespace tenure::judge {

inline constexpr int kExitHeld = 0;
inline constexpr int kExitBroken = 1;
inline constexpr int kExitCouldNotRun = 2;

// Adds `check`, `generate`, `report` and `timeline`. The chosen one runs inside app.parse(), and
// sets `exit_code`. The caller turns a CLI::ParseError into kExitCouldNotRun.
void add_commands(CLI::App& app, int& exit_code);

// The last step of a run: reads FOLDER/history.jsonl, checks it, writes FOLDER/report.json and
// FOLDER/timeline.svg, and prints the summary and the verdict. Returns the exit code.
int judge_run(const Workload& workload, const std::filesystem::path& folder);

}  // namespace tenure::judge
