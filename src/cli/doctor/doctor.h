#pragma once

// Checks a host's set-up against what safety assumes. Nothing here writes to a disk, opens the
// watchdog device, or needs the daemon.

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "protocol/layout/header.h"

namespace tenure::doctor {

enum class Level {
  kOk,
  kWarning,  // It can cost a needless reset or time, or could not be checked.
  kProblem,  // It is unsafe, or this host cannot join.
};

struct Finding {
  std::string check;
  Level level = Level::kOk;
  std::string summary;
  std::string remedy;
};
using Findings = std::vector<Finding>;

// One check's findings.
class Check {
 public:
  Check(Findings& findings, std::string name) : findings_(findings), name_(std::move(name)) {}

  void ok(std::string summary) { add(Level::kOk, std::move(summary), ""); }
  void warn(std::string summary, std::string remedy) {
    add(Level::kWarning, std::move(summary), std::move(remedy));
  }
  void fail(std::string summary, std::string remedy) {
    add(Level::kProblem, std::move(summary), std::move(remedy));
  }

 private:
  void add(Level level, std::string summary, std::string remedy) {
    findings_.push_back({name_, level, std::move(summary), std::move(remedy)});
  }

  Findings& findings_;
  std::string name_;
};

struct Machine {
  static Machine real();

  std::filesystem::path root;  // Where /proc, /sys and /run are.
  // The output of a shell command. Empty if it is missing, or takes too long.
  std::function<std::string(const std::string& command)> output_of;
  bool privileged = false;
};

void check_watchdog(const Machine& machine, const Config& config, Findings& findings);
void check_last_reset(const std::string& state_dir, Findings& findings);
// The kernel and systemd.
void check_system(const Machine& machine, Findings& findings);
// tenure-watchdog, tenured and their sockets.
void check_programs(const Machine& machine, const Config& config, Findings& findings);
// Whether libvirt's guests hold their leases.
void check_guests(const Config& config, Findings& findings);
// Whether shared devices are mounted only under their leases.
void check_mounts(const Config& config, Findings& findings);
// Whether guests' devices are read-only while this host lacks their leases.
void check_protection(const Machine& machine, const Config& config, Findings& findings);
// What tenured would refuse. `host_ids` is the cluster's number, or 0 if that is unknown.
void check_settings(const Config& config, HostId host_ids, Findings& findings);
// What the disks say that they are. Returns the newest cluster, which has no disks if none does.
Cluster check_labels(const std::vector<std::string>& disks, const std::string& state_dir,
                     Findings& findings);
// What lies between this host and each disk. `devices` has each one's folder in sysfs, if any.
using Devices = std::vector<std::optional<std::filesystem::path>>;
Devices devices_of(const Machine& machine, const std::vector<std::string>& disks);
void check_paths(const Machine& machine, const std::vector<std::string>& disks,
                 const Devices& devices, Findings& findings);
// Whether a takeover would outlast all that this host can have in flight.
void check_queues(const Machine& machine, const Config& config, const Devices& devices,
                  const Cluster& cluster, Findings& findings);

Findings examine(const Machine& machine, const Config& config, const std::string& state_dir,
                 Cluster* found = nullptr);

size_t count(const Findings& findings, Level level);
std::string as_text(const Findings& findings);
std::string as_json(const Findings& findings);

}  // namespace tenure::doctor
