#include "cli/status/disk_loss.h"

#include <algorithm>

#include "cli/status/status_facts.h"

namespace tenure::cli {

DiskLoss loss_of_disk(const Status& status, uint32_t disk) {
  const size_t all = status.disks.size();
  const auto leaves_a_majority = [&](const std::vector<uint32_t>& missing) {
    const size_t others = missing.size() - std::ranges::count(missing, disk);
    return 2 * (1 + others) < all;
  };
  DiskLoss loss;
  for (const Status::Host& host : status.hosts) {
    if (!has_id(host)) continue;
    if (!leaves_a_majority(host.lacks)) {
      loss.reset.push_back(host.name);
    } else if (is_late(status, host)) {
      loss.silent.push_back(host.name);
    }
  }
  std::ranges::sort(loss.reset);
  std::ranges::sort(loss.silent);
  for (uint32_t other = 0; other < all; ++other) {
    if (other != disk && status.disks[other].state != "ok") loss.unfit.push_back(other);
  }
  if (leaves_a_majority(loss.unfit)) loss.unfit.clear();
  return loss;
}

}  // namespace tenure::cli
