#pragma once

#include "cli/doctor/doctor.h"
#include "cli/status/status_facts.h"
#include "tenure/types.h"

namespace tenure::doctor {

// Reports each disk as a status has it, which covers what only use of the disk can show.
inline void check_disk_health(const Status& status, Findings& findings) {
  Check check(findings, "disk-health");
  bool well = true;
  for (size_t place = 0; place < status.disks.size(); ++place) {
    const Status::Disk& disk = status.disks[place];
    if (!cli::is_present(disk)) continue;
    if (!cli::votes(disk)) {
      well = false;
      check.warn(cli::describe_vote(disk, place), "Take no other disk down until it votes again");
    }
    if (disk.state == "ok") continue;
    well = false;
    const std::string summary =
        fmt::format("disk {} ({}) is {}: {}", place, disk.address, disk.state, disk.detail);
    if (disk.state == "failing") {
      check.fail(summary, "See whether it is read-only or out of space, and read the kernel's log");
    } else if (disk.state == "unshared") {
      check.fail(summary, "Give every host the same LUN at that place, and none a copy of it");
    } else if (disk.state == "foreign") {
      check.fail(summary, "Check that its address leads to the right LUN, and see: tenure status");
    } else {
      check.warn(summary, "Take no other disk down, and see: tenure status");
    }
  }
  if (well) check.ok("every disk is ok");
}

// An operator who takes a disk down resets each host that already lacks another.
inline void check_peers(const Status& status, Findings& findings) {
  if (!status.problem.empty()) return;
  Check check(findings, "peers");
  const std::vector<std::string> troubles = cli::troubles_of_peers(status);
  for (const std::string& trouble : troubles)
    check.warn(trouble, "Take no disk down until that is mended, and see: tenure status");
  if (troubles.empty()) check.ok("no other host is silent, or lacks a disk that is ok here");
}

}  // namespace tenure::doctor
