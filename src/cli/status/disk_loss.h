#pragma once

#include <string>
#include <vector>

#include "tenure/types.h"

namespace tenure::cli {

// What would follow if one disk stopped now. The hosts are sorted by name.
struct DiskLoss {
  std::vector<std::string> reset;   // They could no longer write to a majority.
  std::vector<std::string> silent;  // They have not said lately which disks they have.
  // If some host would need them, the other disks that cannot vote or are too slow for the timers.
  std::vector<uint32_t> unfit;

  bool is_harmless() const { return reset.empty() && silent.empty() && unfit.empty(); }
};

DiskLoss loss_of_disk(const Status& status, uint32_t disk);

}  // namespace tenure::cli
