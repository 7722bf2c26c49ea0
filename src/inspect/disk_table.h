#pragma once

#include <string>
#include <vector>

#include "inspect/snapshot.h"
#include "tenure/types.h"

namespace tenure::inspect {

// What a disk is, judged by itself alone.
struct Identity {
  // tenure, headless, blank, other_version, other_data or unreachable
  std::string_view kind;
  std::string sentence;
};
Identity identify(const DiskCopy& copy);

// The disks of the snapshot's largest group, by their number in that cluster, however they were
// listed. Other listed disks fill the gaps.
std::vector<Status::Disk> disk_table(const Snapshot& snapshot);

}  // namespace tenure::inspect
