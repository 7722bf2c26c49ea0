#pragma once

#include "cli/doctor/doctor.h"
#include "tenure/types.h"

namespace tenure::doctor {

// Reports each disk as a status has it, which covers what only use of the disk can show.
inline void check_disk_health(const Status& status, Findings& findings) {
  Check check(findings, "disk-health");
  bool well = true;
  for (size_t place = 0; place < status.disks.size(); ++place) {
    const Status::Disk& disk = status.disks[place];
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

}  // namespace tenure::doctor
