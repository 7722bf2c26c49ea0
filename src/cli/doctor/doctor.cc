#include "cli/doctor/doctor.h"

#include <unistd.h>

#include <array>

#include "base/printable.h"
#include "base/words.h"
#include "cli/json.h"
#include "platform/shell.h"

namespace tenure::doctor {
namespace {

std::string_view name_of(Level level) {
  constexpr std::array kNames = {"ok", "warning", "problem"};
  return kNames.at(static_cast<size_t>(level));
}

}  // namespace

Machine Machine::real() { return {"/", shell_output, geteuid() == 0}; }

Findings examine(const Machine& machine, const Config& config, const std::string& state_dir,
                 Cluster* found) {
  Findings findings;
  check_last_reset(state_dir, findings);
  check_watchdog(machine, config, findings);
  check_system(machine, findings);
  check_programs(machine, config, findings);
  check_guests(config, findings);
  check_mounts(config, findings);
  check_protection(machine, config, findings);
  const Cluster cluster = check_labels(config.disks, state_dir, findings);
  if (found != nullptr) *found = cluster;
  check_settings(config, cluster.layout.host_ids, findings);
  const Devices devices = devices_of(machine, config.disks);
  check_paths(machine, config.disks, devices, findings);
  check_queues(machine, config, devices, cluster, findings);
  return findings;
}

size_t count(const Findings& findings, Level level) {
  return std::ranges::count(findings, level, &Finding::level);
}

std::string as_text(const Findings& findings) {
  std::string text;
  for (const Finding& finding : findings) {
    text += fmt::format("{:<8} {:<17} {}\n", name_of(finding.level), finding.check,
                        printable(finding.summary));
    if (finding.remedy.empty()) continue;
    text += fmt::format("{:<26} Remedy: {}\n", "", printable(finding.remedy));
  }
  return text + fmt::format("\n{} and {}.\n", counted(count(findings, Level::kProblem), "problem"),
                            counted(count(findings, Level::kWarning), "warning"));
}

std::string as_json(const Findings& findings) {
  using cli::Json;
  Json json{{"problems", count(findings, Level::kProblem)},
            {"warnings", count(findings, Level::kWarning)},
            {"findings", Json::array()}};
  for (const Finding& finding : findings) {
    json["findings"].push_back(
        {{"check", finding.check},
         {"level", name_of(finding.level)},
         {"summary", finding.summary},
         {"remedy", finding.remedy.empty() ? Json() : Json(finding.remedy)}});
  }
  return cli::as_page(json);
}

}  // namespace tenure::doctor
